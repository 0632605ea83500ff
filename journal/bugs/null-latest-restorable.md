# The previous release's command line could not read `branch show`

Found by a model that compared the API with the previous release's.

**Cause and fix.** An unknown `latest_restorable` had become null, and that command line reads only a string. It is now the word `unknown`.

**Test.** `latest_restorable_is_exact_or_absent_without_the_page_node`.

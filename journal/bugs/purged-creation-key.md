# A repeated creation made a purged branch again

Found by a model that read the catalog.

**Cause and fix.** The record forgets a request after 2,000 others. A purge now leaves a marker, which costs a creation one GET once the record is full.

**Test.** `repetition_does_not_create_a_purged_branch_again_after_2000_calls`.

# `history --table` missed a table in a `LATIN1` database

**Found by.** An independent model whose table had an umlaut in its name.

**Symptom.** The filter listed nothing, and the unfiltered event had U+FFFD in its name.

**Cause.** A page node reads names from catalog pages, and decoded them as UTF-8.

**Fix.** It decodes them with `encoding_rs`, by the database's row of `pg_database`, which it already reads for the name. Asking PostgreSQL would
need a compute for each listing.

**Remaining.** `EUC_TW` and `MULE_INTERNAL` have no decoder. The names of sequences in a promotion's report are still read as UTF-8.

**Test.** `history::names_are_read_in_the_encoding_of_their_database`.

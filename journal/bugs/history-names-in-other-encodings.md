# `history --table` missed a table in a `LATIN1` database

**Found by.** An independent model whose table had an umlaut in its name.

**Symptom.** The filter listed nothing, and the unfiltered event had U+FFFD in its name.

**Cause.** A page node reads names from catalog pages, and decoded them as UTF-8.

**Fix.** It decodes them with `encoding_rs`, by the database's row of `pg_database`, which it already reads for the name. Asking PostgreSQL would
need a compute for each listing.

**`EUC_TW` and `MULE_INTERNAL`** have no decoder in that library, and were read as UTF-8, so that U+4E00 became U+0121. Their bytes are now printed as escapes, and a filter
that could only be decided by decoding them is refused.

**Remaining.** The names of sequences in a promotion's report are still read as UTF-8.

**Tests.** `history::names_are_read_in_the_encoding_of_their_database`, `a_name_in_an_encoding_without_a_decoder_is_escaped`.

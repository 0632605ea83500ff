# Sizes, an invalid index and auto_explain differed from a stock server

**Found by.** An independent model that tested the PostgreSQL side.

**Symptom.** Relation sizes changed in a suspension. After a failed concurrent index build on an unlogged table,
the database could not be copied. auto_explain showed key lookups as never executed.

**Cause.** WAL omits trailing empty pages and the main fork of such an index, and ingest does not truncate
free-space maps. Early lock release called the scan without its instrumentation.

**Fix.** The saved state lists every main fork and free-space map with its size. `CREATE DATABASE` treats a missing
main fork as empty, which covers crashes and branches. The lookup uses the instrumented call.

**Rejected, and wrong guesses.** Truncating free-space maps in ingest would change the translation of a common
record, so a rebuilt layer would differ from its neighbours.

**Cost.** The state has an entry for each such file, in the same format. Its effect on start time was not measured.

**Tests.** `database_copies::files_that_wal_omits_keep_their_sizes_and_can_be_copied` and
`hooks::auto_explain_measures_a_primary_key_lookup`. Both fail on 5a2e65e.

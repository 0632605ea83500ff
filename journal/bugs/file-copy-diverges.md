# `STRATEGY file_copy` made a database unreadable, or stopped ingest

**Found by.** An independent model that tested the page service.

**Symptom.** A copy of the session's own database could not be opened after a suspension. A copy larger than the
page node's disk stopped ingest.

**Cause.** PostgreSQL copies the files as its checkpoint left them, and ingest copies the logged pages as of the
record. A prune of the source in between is in only one of them. The page node also stages a whole copy as one
flush.

**Fix.** The utility hook runs `file_copy` as `wal_log`. Ingest still translates the old record.

**Rejected, and wrong guesses.** Copying as of the checkpoint's position: the checkpoint may write a page at any
moment while it runs, so no position describes the files.

**Cost.** The copy writes the database's size to the log. A database that is already damaged is not repaired, and a
branch that is stuck needs a page node with a larger disk.

**Tests.** `database_copies::each_strategy_logs_every_page_and_the_brin_range_maps`.

# A cancelled `CREATE DATABASE` left a locked page, or its files

**Found by.** Two independent models, which tested the PostgreSQL side and the page service.

**Symptom.** On 15, later reads of one page of the template waited for ever. On both versions, a retry with the
same `OID` failed.

**Cause.** PostgreSQL 15 remembers one buffer with I/O in progress, and the command's error handler reads another
before the abort. The library's own checkpoint wait follows the end of that handler's scope.

**Fix.** A failed transfer ends its buffer I/O at once. An abort callback removes the files of a database whose
copy had finished.

**Rejected, and wrong guesses.** The first test used a table of one page, and the copy finished with the page node
paused: the library prefetches the first blocks of later relations.

**Cost.** None.

**Tests.** `database_copies::copy_that_is_cancelled_in_a_read_leaves_its_template_readable` and
`copy_that_is_cancelled_in_its_checkpoint_leaves_no_files`. Both fail on 5a2e65e.

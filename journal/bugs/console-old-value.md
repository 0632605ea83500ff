# The console showed a wrong old value

**Found by.** An independent model that opened a row's history after a migration.

**Symptom.** After `total` was replaced by a renamed `total_cents`, Old was 12.50 instead of 1250. After a rename it was blank.

**Cause.** The console took Old by name from the previous version, but a schema change between two versions is no version.

**Fix.** Each version has `old_values`, matched by column number. Sending the whole old row would double the response, and still fail for a rename in the same commit.

**Test.** `console::rows::shows_the_values_that_a_commit_has_replaced`.

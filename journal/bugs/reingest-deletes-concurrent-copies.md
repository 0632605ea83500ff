# A finishing `reingest` deleted the log copies of a concurrent one

**Found by** an independent model that read [the copies of the log](reingest-keeps-no-earlier-manifest.md).

**Symptom.** Of two commands, the slower one dropped the layers while their log had no copy. Damage to that log would then have closed the branch.

**Cause.** Both wrote the same keys. The first one kept them only for a reingest that had already rewound, and not for one that was still verifying.

**Fix.** A copy's key ends with the `reingest_count` from which its command will rewind. A command deletes only the counts below its own rewind. One that finds a higher count before its rewind verifies and copies the log again.

**Rejected.** Checking the record again after the copies are made: the other command's deletion can be in flight for any time.

**Cost.** Each command that fails after its rewind leaves one more copy of the window's log, until one succeeds. Two concurrent commands can read the log three times.

**Tests.** `reingest_drops_no_layers_without_copies_after_a_concurrent_one_has_finished`, which failed before the fix, and `deletion_of_earlier_copies_keeps_those_of_a_later_generation`.

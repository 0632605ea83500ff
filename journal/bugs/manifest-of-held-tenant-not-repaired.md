# An idle branch's manifest could not be repaired while its tenant was held

**Found by** the model that wrote the scrubber. It was a known issue.

**Cause.** An operator's hold replaces that of a reingest, so the record did not show whether a rewind had begun. Under any hold, the scrubber
therefore refused each copy of an earlier assignment.

**Fix.** From format version 4 on, a reingest marks every assignment as suspect before its first rewind, in the catalog write that it made there anyway.
Recording the rewind, or releasing the hold, replaces that mark with the assignment at that time. An operator's hold alone excludes no copy.

**Cost.** After a reingest that was abandoned with `tenant release`, copies from before that release are no longer used.

**Still open.** An incomplete reingest keeps the strict rule, as it must. So does one from before format version 4, whose assignment nobody recorded:
`copy_from_after_a_reingest_of_format_version_3_is_usable_in_later_assignments` is expected to fail.

**Tests.** `scrubber_repairs_the_manifest_of_an_idle_branch_of_a_held_tenant`, which was an expected failure, and
`operator_hold_excludes_earlier_copies_only_from_the_start_of_a_rewind`.

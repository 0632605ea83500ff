# Two errors named the wrong cause for a missing object

**Found by** an independent model.

| Case | Before | Now |
|---|---|---|
| A backup has lost all of `backup/` | `recover` called it no backup, and asked for another bucket. A backup node said that it holds a cluster's own objects | Both name the lost objects, and how to get them back. A catalog without an identity tells such a bucket from a cluster's own |
| A read misses a segment that the previous owner has replaced | An internal error, which nobody repeats | The handle reads the stored manifest. If that is later and lacks the segment, the handle takes over, and the read fails as unavailable. A former owner's fails as superseded |

**Cost.** Two listings before the refusal, and two reads of the manifest after a failed read of a segment.

**Tests.** `backup_that_has_lost_its_state_and_its_claim_is_not_taken_for_another_bucket` and `read_that_misses_a_segment_of_an_outdated_manifest_can_be_repeated`. Both failed before the fix.

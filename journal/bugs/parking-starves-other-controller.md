# One controller's continuous writes starved another's

**Found by** an independent model that tested tenancy.

**Symptom.** While one controller parked 6,000 branches, restores and revocations of that tenant failed on the other as `unavailable`.

**Cause.** A compare-and-swap needs a read and a write without another write between them. The busy controller had the record cached, so it won every round.

**Fix.** After 1.5 s and six writes without a gap, a controller leaves the record alone for four times their mean duration, between 50 ms and 2 s.

**Rejected.** Pacing only the parking: thousands of creations or purges write in the same way. Forwarding to one controller: that needs an election, and a partition would
stop changes. An object in which the loser announces itself: every write would have to read it.

**Result.** The reproduction's requests all succeeded, the slowest after 4.5 s (debug build, one run, at a load average of 250 on 32 cores).

**Cost.** A tenant whose record is written continuously gets fewer writes, each with more changes: by calculation 10% fewer at 40 ms a write, and up to 40% at 250 ms.

**Test.** `continuous_writes_leave_time_for_another_controller`.

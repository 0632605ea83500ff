# An order of upgrade steps emptied unlogged tables

**Found by** an independent model, and released as a known issue of 0.2.0.

**Symptom.** A compute host is upgraded from c1fd502 before the controllers, and begins to convert unlogged tables. A host of c1fd502 is added, and the first one crashes.
The new host takes the interrupted conversion for a crash, and empties the tables. A rollback of the converting host does the same.

**Cause.** A conversion began once no earlier host was *registered*, or no controller was an earlier one. Either can change during the conversion.

**Fix.** A conversion begins or resumes only from format version 3 on. That version rises once every node runs a later release, and c1fd502 then exits at its start.
This made two mechanisms unnecessary, and they are gone: the pings before a conversion, and the clean stop of a converting compute for another host.
The controller's check of markers [is still needed](failover-during-conversion-by-earlier-host.md).

| Option | Verdict |
|---|---|
| More checks in the upgraded nodes | The loss happens between a controller and a host that both run the earlier binary |
| Serve the rows unlogged until the rise | Brings back the second durability path (one-durability-path.md) |

**Cost.** In a rolling upgrade from c1fd502, a branch with unlogged rows does not start on an upgraded host until the last node follows. Its rows stay intact, and it can move to an earlier host.

**Tests.** `conversion_waits_until_no_host_of_the_earlier_release_can_start` runs the sequence above, in which 0.2.0 begins the conversion. It replaces four tests of conversions beside an earlier host, which cannot occur.
Those also covered a failover, a restart and a suspension during a conversion, which can. `interrupted_conversion_fails_over_to_another_host` and `restart_and_suspension_during_a_conversion_keep_the_rows` do so between upgraded nodes.

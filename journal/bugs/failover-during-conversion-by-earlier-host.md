# A failover emptied unlogged tables that a host of 0.2.0 was converting

**Found by** an independent model that checked [the previous fix](conversion-beside-earlier-host.md). No release had the bug.

**Symptom.** An upgrade from c1fd502 to 0.2.0 has reached one of two compute hosts, and the controller then gets this release. The 0.2.0 host crashes
during a conversion. The branch moves to the c1fd502 host, and has 0 of 300,000 rows. With a controller of 0.2.0, it waits for its host and keeps them.

**Cause.** The previous fix removed the controller's check of conversion markers, because this release converts nothing beside c1fd502. But a host of 0.2.0 does,
once every controller reports format version 3 or higher, which it takes as a promise of that check.

**Fix.** The check before a move, and the wait before a fence, are back as 0.2.0 has them.

| Option | Verdict |
|---|---|
| Document that one upgrade must finish before the next | A warning against a loss |
| A controller refuses to start below format version 3 | Ends the rolling upgrade from c1fd502 |

**Cost.** One listing for each move to a host of c1fd502.

**Test.** `branch_with_a_conversion_marker_does_not_fail_over_to_an_earlier_host`. The tests have no binary of 0.2.0, so it stores the marker itself, and the wait before a fence has no test.

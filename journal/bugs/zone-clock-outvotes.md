# A wrong clock decided what `now` means

**Found by** an independent model that checked a record of clients' requests on three zones.

**Symptom.** With half of the log nodes in a zone whose clock stepped back 30 s, the nodes with right clocks counted as down, and a restore to `now` lacked 24 of 40 rows. A controller that was 400 ms behind also restored `now` without an acknowledged commit.

**Cause.** The lower median decided a tie for the earlier clock, and counted each node of a zone. A controller kept its own time within 500 ms of a log node's.

**Fix.** With three zones, each has one vote, and a clock is wrong only against a strict majority. A controller keeps its own time only within 1 ms of two log nodes, and otherwise takes the median of three.

**Cost.** A request of a controller that is more than 1 ms off waits for three pings instead of one.

**Test.** `zone_with_half_of_the_log_nodes_has_one_vote_on_the_time` and `present_of_a_lagging_controller_holds_every_acknowledged_commit`.

# Two controllers moved a compute back and forth

Found by an independent model that tested zones. An earlier fix needed a third host that both controllers reach.

**Cause.** Each controller took its own failed pings for the host's failure, although the other had just chosen that host.

**Fix.** If its move was undone and it has no new target, or was undone twice, a controller asks the log's members to ping the host.
It moves the compute only if no majority of them gets a response. A host that dies in the partition is therefore still replaced.

**Rejected.** A delay after a reversal only slows the alternation, and also the failover from a dead host. The other controller
cannot be asked, because the partition usually separates the two.

**Cost.** Clients whose proxy cannot reach that host have no service until the partition ends. Log nodes of the previous release
refuse the request, which counts as no response.

**Test.** `compute_stays_on_one_host_while_each_controller_reaches_another`. Its first form compared the hosts that the controllers named, and
failed with the fix too: each answered from a cached record, with no move at all. It now compares writer generations.
`proxy_serves_clients_while_no_host_is_reachable_for_both_controllers` shows the cost, and is expected to fail.

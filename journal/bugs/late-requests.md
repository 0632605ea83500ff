# A late or repeated request acted on the next holder of a name

**Found by** independent models that tested the clients, the operator's tools and the console, and one that reviewed the design.

**How it showed.** A controller paused as a request arrived, and ran it after the command line had repeated it elsewhere.
It purged the next tenant of that name, shortened the retention again, killed a compute twice, or unregistered a
replacement node. With no fault, a repetition with the same key changed the next tenant, moved a compute back, or was
refused. In an outage, a restart killed the branch that an outdated record gave its name to.

**Cause.** Each attempt resolved its names again. A refused request left no trace, a tombstone passed on one request
ID, and requests for computes, nodes and the retention ignored their key.

**Fix.**
- The command line reads IDs, the compute's term or the cluster's version once, and sends them as headers with every
  attempt. The compare-and-swap, or the compute host, checks them. An earlier controller would refuse new body fields.
- The tenant's last request ID is such a header too, so a repetition that the record may have forgotten is refused.
- A purged tenant's request IDs pass to the next one through a separate object, because a tombstone has 64 bytes.
- After an unanswered attempt or an unconfirmed write, a refusal is reported as `unavailable`. A refused restore had
  once been seen to create its branch. A test now shows one such path on 5a2e65e: the write's response is lost, and
  the tenant is deleted before the controller reads the record again.
- A `PUT /retention` that has only a key leaves an empty marker object, which its repetition finds.
- The removal of a node's record is an unconditional DELETE. A controller now restores the record of a node that still
  answers, unless its disk is declared destroyed.

**Considered and rejected.** A deadline in each request needs agreeing clocks. Request IDs in the cluster record need a
format that earlier controllers refuse. Comparing the previous window misses a window that was set back.

**Cost.** One more call and catalog read for each changing command, one more write for a purge, a split and a move.
No latency was measured. A REST client that sends no header is protected only by its key.

**Not fixed.** A delayed PUT of a dead node's record can replace that of its successor at another address. An expected-failure test writes such a record.

**Tests.** `service/late_requests.rs`, `service/preconditions.rs`, `service/two_controllers.rs`, `catalog/requests.rs`.

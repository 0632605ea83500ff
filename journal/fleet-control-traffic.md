# Control traffic that does not grow with the fleet

## Problem

Every compute host pinged every storage node, every starting node read every node's record, and one failed read discarded all the others.
165 nodes that started together on one machine did not all come up within 90 s. 300 wakes at once made healthy hosts miss their pings.

## Discovery

| Option | Result |
|---|---|
| Ask a controller for the nodes | Not built. A node needs the store to find a controller, and must not depend on one to restart |
| Put the role in the key, and read only the needed roles | Not built. Hosts need most roles, and it changes a stored name |
| Compare ETags instead of modification times, so that a restart changes nothing | Not built. A bucket with KMS encryption has no content hash |
| **One summary object, validated by the listing** | Chosen |

With the summary alone, a restart of 51 nodes fell from 9,912 reads to 1,365, but their first start rose from 5,300 to 6,515, and 453 nodes
exhausted the local store's descriptors. Three causes were not in the directory at all:

- The comparison of stores built a new directory for each attempt, every 50 ms. It now keeps one, and backs off.
- It called every peer at once, and the connections stayed open for good. So did a proxy's search for its sessions. That was most of the idle connections.
- Until the first summary existed, each node read everything, which kept the controller from writing it. A node now reads a few records for each
  listing, and all only after 5 s without a summary.

With 16 reads for each listing, a restart of 453 nodes took 59 s and 85,000 reads, on a machine at a load of about 80. With 4, it took 12 s and
15,000 reads, on a quieter one.

A restarting node still asks every peer once which store it uses. That is quadratic in messages, and was kept: one peer on a copy of the store is the evidence.

## Pings

| Option | Why not |
|---|---|
| Only the nodes in use | An idle host would look healthy in any partition, and get the next failover. With one user, a cut link would count against the storage node |
| A random sample in each round | A fault must be seen in consecutive pings |
| Gossip | A second failure detector beside the controllers' |

Nine probers in a ring that alternates zones keep one zone from being a majority. Controllers still ping every node: that is the failure detector,
and it took 0.24 to 0.34 cores for each controller at 453 nodes.

At first a node's users voted too. A page node's users are in its own zone, so from six hosts in a zone they outvoted the six probers
of the other zones, which then counted as down themselves: [bugs/users-outvote-the-probers.md](bugs/users-outvote-the-probers.md).

## Wakes

The test powers off a host with 300 computes, and leaves two hosts with two cores each. One run each, beside other load:

| Limit | Healthy hosts marked down | Their tenants that lost a session | All back after |
|---|---|---|---|
| 1.5 starts for each core, counted at the host's start | 8 times | 17 of 17 | 20.9 s |
| One for each core, counted at each start | Never | 0 of 22 | 9.9 s |

The first limit was no limit: the test narrows the cores after the host has started, as a container's resize would. The second run also had a
higher scheduling priority than the other load, so the two times are not comparable. Running PostgreSQL at a lower priority than its host was not needed.

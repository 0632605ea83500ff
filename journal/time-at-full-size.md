# Where the time goes with many shards

## Questions for separate machines

One machine cannot answer these, because its loopback has no latency and costs little for each packet.

| Question | Smallest cluster that answers it |
|---|---|
| How many single pages a second can a compute host of 8 cores get from 64 nodes, at what CPU time, and does that depend on the number of connections? Which pages cross the link? | One compute host, 64 page nodes of one core, and 200 GB with a cache of 0.8% |
| What is the rate at 2 TB, and what do faults cost there? | The 125 machines of the earlier run |

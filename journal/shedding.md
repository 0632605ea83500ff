# Shedding running computes

## Problem

Placement looked at load only when a compute started. Two tenants that became busy on one host stayed there, and so did the
neighbours of a tenant that needed the whole host. Memory was not considered at all, and 300 default shared buffers are 75 GiB.

A move ends sessions, so a wrong or repeated one costs more than a late one.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When a host sheds | Above the median, as for starts: it would end sessions in a fleet that is mostly idle | Above fixed shares of its capacity, for 20 s |
| The CPU signal | The machine's idle time, which does not say what a move would gain | Each compute's own time, plus its share of the host process's |
| The memory signal | Allocated buffers make a host of small databases look full. Proportional set sizes walk every backend's page tables | Private memory and page tables of all processes, plus the largest shared size, every 8 s. The machine's available memory covers what that misses |
| Two controllers | Only the preferred one plans, but two can each believe that. A lock in the catalog is another stored format, and its holder's reports could still be old | Each host's report has a version, and a plan reserves its hosts on those versions |
| Where a cooldown lives | In the controller, which loses it in a restart and hides it from the other | On the target, which also counts an arrival with its former memory while its buffers refill |
| Which moves are allowed | Only those that fit below the limit: two computes of 50% would never separate in a fleet at 25% | Those that add at most half of the cost that they remove, to a host without a cost. That host may then shed its small computes |
| Long transactions | Ending them after 3 s, as a drain does: an overload would abort the migration that causes it, at every attempt | The source refuses, and others leave |

## Checks

The seeded test interleaves two controllers at random, on 300 fleets of 2 to 8 hosts with 4% of noise. A saturated host reports less than its
computes demand, which is what could break the argument that each move lowers the cost. Every fleet stopped moving, and stayed so for two
further cooldowns. No compute moved more than three times.

One run of `bunting bench traffic --active 100 --rate 4000` started all tenants on one of four hosts, each with a capacity of two cores,
under two controllers and a delay of 6 s. The two busiest tenants moved, with interruptions of 0.73 s at a load average above 70, and
nothing else moved in the remaining 70 s. The source's load then fell from 77% to 27%, far more than those two had used. So part of the
overload was the start of the load, which a delay of 6 s does not outlast.

## Shared buffers

PostgreSQL cannot shrink them, and the kernel cannot reclaim them. A flat default of 64 MiB fits 300 computes in 32 GB, and slows a host
with three. A size by resident memory fails when 300 computes wake together and fill their buffers later. The default therefore
halves with the allocated total. By arithmetic, 300 computes then have at most 19.9 GiB of buffers, beside 6 GB of other memory.

The price is that a compute's size depends on when it started. One that becomes busy with 32 MiB keeps them until it restarts or moves.

## Limits

- A move discards temporary tables and other session state.
- A moved compute keeps its log nodes, so it shares fewer packets with its new host's others until `bunting node rebalance`.
- Network and disk load are not measured.

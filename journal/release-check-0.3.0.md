# The release check of 0.3.0

The long checks ran on fb8bd729, before the last fixes, and shared 32 cores with builds and other clusters at load averages of 150 to 430.
That was a mistake: most took several times as long as alone, two did not finish, and a failure under that load says little.

## The fault test

The arguments of `make fault-test` ran to their end for the first time, in 87 minutes, and **failed**: 11 of 4,383 restores broke `Opening`.
The eight that the report shows took 60 to 114 s. Every other promise held, in 1,992,755 commits, 1,050,439 replica reads and 4,964 compute restarts.

Those eight began in the second round's `delay-flushes`, which kills both page nodes and then restores each tenant many times. The controller logged 26 times that a page node could not keep up with the log,
and the page nodes later missed pings and took shards from each other. The same scenario passed in the first round. The probable cause is a lack of CPU time, beside
[the replay after a takeover](../docs/known-issues.md#an-unavailable-branch-or-node). [The backoff of takeovers](bugs/slow-page-nodes-exchange-shards.md) came after that commit,
but cannot explain the first four, which began before those missed pings.

Two page nodes each logged one missing layer: one as it resumed from a pause, and one just after it had counted as down. No read failed the check.

## The others

| Check | Result |
|---|---|
| `make simulate` | Stopped at seed 24, with `no write was confirmed within 8s`. It ran at the lowest priority, and that seed passes on replay. 19,000 seeds in random blocks of 1,000 then passed |
| `make plant-bugs` | Interrupted after 49 of 102, which were all caught. Several catches by retention tests were timeouts, which prove little under that load |
| `make test-cuts` | 273 of 275. In two, [the stock server failed](bugs/cut-test-trips-assertion.md) |
| `make test-undo` | 13 of 4,000 cases failed, none with a wrong row. Two were bugs that are fixed, two the oracle's error, and seven a refusal that is now documented. Two remain as known issues |
| Earlier releases | The data of all four opens after a stop and after a kill. A backup of 0.2.0 recovers and heals, and its rolling upgrade passes under load in two orders |
| The package | Its units ran under systemd 252, through an upgrade, restarts and kills. The container had no CPU or memory limits |

**The simulation reads one real clock.** The catalog's deadline for a write uses `CLOCK_BOOTTIME`, so that it also passes in a system suspend. Tokio's clock would make it deterministic,
and would give up that bound. A switch in `boot-clock` would be a test hook in every lease check. Neither was tried, and the manual names the exception.

**What the long checks missed.** Independent models with real drivers found the worst bugs of this check within an hour, all in plain use or with one stall:
a cancellation that let a rolled-back statement commit, [one that lost the previous statement](bugs/cancelled-savepoint-loses-earlier-statement.md), and TLS records on which libpq hung.

# Tests that were weaker than the promises

An independent model that read the tests and their history listed these.

| Weakness | Now |
|---|---|
| The fault test only counted a failed restore, and had no rule for opening a copy | The client repeats the request. A failure must be `unavailable` and near a fault, and the copy must open within a minute |
| I/O errors and full disks counted as "try again" | They are violations |
| A stall passed below 120 s | A minute without a commit is a violation |
| `make test` ran 30 of 44 scenarios, and none on 18 | It runs all, and 20 on 18 too. A test fails if a scenario is left out |
| The retention race accepted every refusal "past the last archived point" | Only from a request that has waited 5 s |
| The outage scenario warmed the caches | A second outage begins with empty page nodes. The first stays, because only warm branches must commit |
| The last check of the dense index had become a bitmap scan | An ordered scan of 20,000 keys is compared with the table again. All keys would cost a miss each |
| The rolling upgrade began with the current binary | It begins with 5a2e65e, built from the history in 28 CPU minutes beside the other builds |
| Three stored clusters came from commits before their releases | 936737d and 5a2e65e have written three more |
| Data that a bug had touched was opened once by hand | Five tests let 5a2e65e cause the damage, and then upgrade |
| Autovacuum could miss any number of runs before a suspension | It must run in the first. The idle timeout is 12 s instead of 2 s, which left a worker 1 s to start |
| Half of the spill objects could remain | After a suspension and a start, less than 1 MiB may |
| A table was not read after a spill's outage, and a standby's delta count had no bound | Both are checked again |

Three other relaxations were right, and stay: trimming has no promised time, 256 versions per layer is the documented
bound, and an archive position can only be compared with one that is read after the outage has begun.

A bound that excludes the time of each fault was considered. The record does not say when a fault ends, and the longest
commit gap in one run of 31 scenarios was 5.0 s, so one minute that includes the faults is both simpler and stricter.

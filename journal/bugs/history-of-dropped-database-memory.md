# The history of a dropped database tripled a page node's memory

**Found by** an independent model: 40,000 tables in 80 commits, a `DROP DATABASE`, and one `bunting history` gave a peak of 1,580 MiB against a budget of 512.

**Cause.** The head has no catalogs of that database, so commits scanned them at their own positions, 16 at once. Each kept all rows, and a hint for each row and position.

**Fix.** A scan at a past position keeps only hints, and those are one for each row and block. Scans are limited by their pages, so two large ones run at once.

**Wrong guess.** That this could not affect other listings. The first version raised the peak of 24 concurrent searches from 406–448 MiB to 418–506, apparently
because 1,024 commits in flight each had room for the larger lookup. With its rare paths boxed, four alternating runs gave 388–427 MiB, against 410–466 before.

**Result.** The reproduction peaks at 465 MiB (debug build, one run).

**What remains.** A scan at the head still holds a whole catalog, and a query all runs with DDL within six hours of its events.

**Test.** `page_node_stays_within_its_memory_budget_with_the_history_of_a_dropped_database`. Its workload peaked at 578 MiB on the earlier build, and at 378 on this one.

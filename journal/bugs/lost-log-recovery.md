# The recovery after two lost log disks failed, or promoted an empty database

Found by independent models that tested the operator's tools and the log.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With the page node down too, `latest_restorable` was the branch's creation | Any error was replaced by the horizon's instant, and the search never failed over | It fails over first. An instant that is unknown is null | `latest_restorable_is_exact_or_absent_without_the_page_node` |
| An idle branch could not be restored at all | Its last commit was outside the window, and no later instant is certain | That one instant stays restorable | `branch_whose_last_commit_has_left_the_window_is_recovered` |
| A long archive could not be restored | Each attempt listed it from the start, within 8 s in total | The timeout applies to each page, and a controller remembers the contiguous range | `archive_that_takes_long_to_list_is_restored` |

Two shorter fixes were rejected. Accepting later instants for the idle branch would claim that no unarchived commit was lost. Taking
the archive's last key for its end would skip gaps.

**Cost.** The first `branch show` or restore without a log quorum takes as long as the listing.

# The console hid whose commits it undid

**Found by.** An independent model that deleted one row from a second application during a burst.

**Symptom.** The dialog said "301 commits by owner / loop" and "keeps every other commit", and the other application's row returned too.

**Cause.** A burst has the session of its first commit, and its undo is a period.

**Fix.** The preview of any period lists the sessions whose commits wrote its tables, in the API, the console and the CLI. The dialog says that it covers any session.

**Rejected.** Adding `--application` to a burst's undo guesses that the first commit is typical. With `--cascade`, it also makes a step of each commit between other traffic.

**Cost.** A preview reads the period's change index a second time, for those tables.

**Test.** `console::timeline::the_undo_of_a_burst_lists_each_session_whose_commits_it_reverses`.

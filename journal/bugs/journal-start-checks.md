# A log node accepted a budget below its segments, and another program's `journal`

**Found by** independent models: the first by testing the log, the second by reading the code.

**Symptom.** With `--log-disk-budget 32MiB` on a journal of 16 MiB segments, commits stalled for good after 15 MB.
With a mistyped `--data-dir`, a foreign `journal` directory was renamed to `journal.retired`, and a
`journal.tmp` erased. The first fix missed the latter.

**Cause.** The usable half of that budget is one segment, and the only segment is never reclaimed. A foreign
directory looked like a journal without its control file.

**Fix.** Both are refused at the start, before any change. The segment size is part of every stored position, so
the node cannot keep such a budget.

**Cost.** A budget below 64 MiB needs a new disk identity if the journal was created with 1 GiB or more.

**Test.** `start_refuses_a_foreign_journal_and_a_budget_below_its_segments`.

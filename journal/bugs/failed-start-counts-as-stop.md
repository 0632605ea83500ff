# A failed start after a crash counted as a clean stop

Found by a model that worked on the saved states, and under load by an independent model that tested the core.

**How it showed.** A compute with unlogged tables crashed, and the next start failed before PostgreSQL had logged anything.
Each later start waited 30 s for an upload that did not exist, and counted a lost state. During an outage of the object store, it failed.

**Cause.** A start [marks its checkpoint](missing-saved-state.md) in `oldestActiveXid`, and the host looked for that mark in the boot state.
A page node rebuilds that checkpoint from its counters and the template, so the mark never arrived. The only test built its records by hand.

**Wrong guess.** It was reported as a regression of the change that extends the wait while an upload makes progress. The mark had never worked.

**Fix.** The host reads the candidate checkpoint from the log. If that read fails, the record still counts as a stop, which costs only the wait.

**Rejected.** Keeping the mark among the page node's counters would change a stored format.

**Cost.** A start with unlogged relations reads the log while it loads its state.

**Test.** `failed_start_after_a_crash_is_not_a_clean_stop`.

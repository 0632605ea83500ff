# A branch with a lost log suggested an instant that it then refused

**Found by** a model that compared the documents with the code.

**Symptom.** A branch had lost two log disks, and its last commit had left the retention window. A time before the window was refused with
the window's start as `nearest_reachable`, which was refused too. A later time could get an expired instant that an earlier refusal had stored.

**Cause.** Only the last commit of such a branch is restorable, and only one of three refusals knew that.

**Fix.** All three suggest that commit.

**Not changed.** At the window's old end the suggestion is up to 60 s inside. The exact start has expired when a client passes it back, and
accepting it would break the promise that an older time is refused.

**Cost.** None.

**Test.** `nearest_instant_of_a_lost_log_is_restorable_after_its_window_has_passed`.

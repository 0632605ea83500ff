# Log after a branch's last commit was never deleted

**Found by** an independent model that tested the operator's tools.

**Symptom.** 67 MB of a rolled-back load were still stored after ten retention windows. With one later commit, 67 kB were.

**Cause.** A horizon is the cut of an instant, and a cut is the end of a commit. Every instant after the last commit has
that commit as its cut, so the horizon stayed before the load. A crashed load or a large `VACUUM` has the same effect.

**Fix.** When the last commit has expired and 8 MiB of log follow it, a maintenance job commits an empty transaction on
the branch. The rules for what cleanup may delete are unchanged.

**Rejected.**
- A horizon past the last commit needs a pin at that commit. The catalog cannot store one, and a controller of the
  previous release would not send it, and so would delete what every restore in the window needs.
- A commit by the compute host before each clean stop misses a load whose host dies, and makes a stop wait for pages.

**Cost.** One compute start for such a branch, which counts in its usage until the idle timeout, and one transaction ID.
The log goes after two windows instead of one. Less than 8 MiB stays, and so does the log of a deleted branch with children.

**Tests.** `retention/aborted_log.rs`, with a rollback and with a crash.

# A follower continued on a replaced branch, or retried an old password

**Found by** an independent model. After `branch upgrade`, the follower kept applying, and the cut-over was refused. After a password rotation it retried without end.
`--abandon` with another `--database` reported success, and left the slot.

**Cause.** The command read the branch's ID and URL once. `--abandon` removed what it found, which was nothing.

**Fix.** The follower reads the branch every 5 s, and stops with the cause. It ignores a failure of that request, so it does not depend on the controllers.
Continuing on the new branch was rejected, because a promoted copy can have other rows. `--abandon` fails if it finds nothing of its own but another import's slot.

**Cost.** One request every 5 s.

**Tests.** `import_cut_over::follower_stops_once_its_branch_is_replaced_or_has_another_password` and `refuses_exchanged_tables_and_changes_of_what_is_copied_once`.

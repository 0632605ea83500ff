# The console recommended an abandoned branch

**Found by.** An independent model that made two copies, promoted one, and restored from the other.

**Cause.** For a time past the branch point, the dialog offered the copy's parent, which the promotion had renamed.

**Fix.** For a time after the promotion, it offers the branch with the parent's former name, and says why. For an earlier time the
parent is right, because the promoted copy lacks those commits. For a relative time, which only the controller resolves, it offers both.

**Test.** `console::timeline::a_copy_of_a_replaced_branch_offers_its_successor`.

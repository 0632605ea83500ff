# A reset was refused after a reversed promotion

**Found by** an independent model.

**Symptom.** After a promotion and its reversal, new previews of `main` had "a parent that was replaced".

**Cause.** The rule asked whether any branch had ever replaced the parent.

**Fix.** The order of the record's recent requests tells whether the parent's last promotion replaced it, and whether that followed the branch's creation. A mark on each child would need a new field, and the earlier rule for existing records anyway.

**What remains.** If the record has forgotten both events, after 1,000 calls, the earlier rule applies. It can ask for `--from` needlessly, and never selects another branch.

**Test.** `a_parent_counts_as_replaced_only_by_a_later_promotion_that_stands`.

# A dropped promotion lost the URL of a branch named `staging-before-release`

**Found by** an independent model.

**How it showed.** A recovery lacked the log of a branch that had been promoted to that name. The URL's password was refused afterwards, the replaced branch did not get its name back, and the report did not list the promotion.

**Cause.** Any name with `-before-` counted as one that a promotion had given to a replaced branch.

**Fix.** The time must follow the infix, in the form that a promotion writes.

**Rejected.** Deriving it from the branches' promotions: a reversed promotion forms a cycle that has no order. A new field would not cover existing records.

**Cost.** None. A promotion that replaces a branch with such a generated name is still taken for an outdated one.

**Test.** `dropped_promotion_returns_a_name_that_has_the_infix_of_replaced_names`.

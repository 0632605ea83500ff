# An instant's URL showed other rows after a promotion

**Found by** an independent model that tested clients.

**Symptom.** A URL showed 100 rows. After a restore and its promotion, the same URL showed one row, without an error. A connection pool reconnects by itself, so a report could mix both.

**Cause.** The URL held a branch's name, a time and a password. A promotion and a reset give the name and the password to another branch.

**Fix.** The URL also holds a hash of the cut's LSN and latest commit time, and the controller refuses another cut.

| Option | Verdict |
|---|---|
| The branch's ID in the URL | Also refuses instants from before the two branches diverged, whose contents are equal |
| Open the instant on the replaced branch | Its password has changed on purpose |

**Cost.** Nine more characters in the user name, from format version 4 on. A URL that 0.2.0 issued has no hash, and still follows the name.

**Test.** `a_url_opens_the_same_rows_after_a_promotion_or_is_refused`.

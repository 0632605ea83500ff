# Three faults around a recovery from the backup

| Fault | Cause | Fix |
|---|---|---|
| The primary lost one tenant's record, and `tenant create` took the name. Twelve catalog changes later the backup had dropped the lost tenant, with a lag of 0 | A higher version with another tenant ID looks like the successor of a purged tenant, to the backup and to a recovery | A creation is refused if the name has a version copy and no record. It costs one read. If the copy is lost too, or does not arrive within 2 s, nothing shows it |
| `recover` accepted a secret from before a rotation, counted the running log nodes as lost, and finished without their commits | A rotation adds a claim on the bucket, and removes none | It refuses if a recorded log node proves other credentials |
| After a recovery, a branch that was reset and not started lacked its replaced branch's slots, and every copy showed its parent's as invalid | The recovery's event overwrote the branch's own, and invalidated the inherited table | The event names the continued branch and its event, which a start applies first |

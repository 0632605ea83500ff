# Flags whose mistyping destroyed data

## Retention

A second controller with `--retention 7s` instead of `7d` deleted history within a minute.

| Option | Outcome |
|---|---|
| Refuse to start when the flag differs from the catalog | Every `retention set` would stop the controllers at their next restart |
| The longest flag always wins | A restart would reverse a confirmed shortening. Kept only until the first `retention set` |
| After an upgrade, infer the window from the horizons | A horizon gives only an upper bound, and a young or idle cluster has none |
| After an upgrade, take the longer of the flag and 7 days | A forgotten `--retention 30d` would delete 23 days |
| After an upgrade, delete nothing until the window is set | Chosen, with an alert. `bunting up` has stored its value, so it needs no step |

A shorter window refuses restores at once although the data is still there. Otherwise nobody would
notice the mistake before the grace period ends.

## The other flags

Found by reading every role's options.

| Flag | Finding |
|---|---|
| `--s3-bucket`, `--s3-endpoint` | A log node keeps its registration in the right bucket, so it would go on serving, archive to the wrong one, and trim |
| `--data-dir` | A compute host deleted any `computes` directory below it |
| Budgets, intervals, `--log-repair-delay`, `--zone`, `--name` | They cost time, availability or a repair |

The bucket now has a random ID. Deriving it from the cluster secret would have broken a change of that
secret. Checking it at every start would have made a restart depend on the store, so a node checks only
when its flags have changed.

At first only controllers wrote the ID, and every new local cluster timed out: `bunting up` starts
controllers after the other nodes have registered. The launcher now writes it too.

Not covered: a node with no remembered ID, at its first start after the upgrade, that is given another
live cluster's bucket and credentials for it. Controllers count it as down, but it can still upload there.

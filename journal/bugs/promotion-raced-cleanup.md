# A promotion failed if cleanup advanced the horizon meanwhile

**Found by.** An independent model that tested the operator's tools.

**Symptom.** With a window of 12 s, 6 of 10 promotions failed with "below the cleanup horizon", and advised
`--skip-sequences`.

**Cause.** The replay of the sequences' history began at the horizon of a record from before the computes' start.

**Fix.** After that error, the replay reads the record again, and is repeated if the horizon has advanced.
`reset_sequences` uses a record from after the merge, so it covers the history that expired meanwhile.

**Cost.** One catalog read and another replay in that case.

**Test.** `promotion::promotion_succeeds_if_the_horizon_advances_during_its_preparation`.

# `verify` reported no problem beside real damage

**Found by** two independent models, which tested the operator's tools and the system at size.

| Symptom | Cause | Fix |
|---|---|---|
| A busy tenant's gap was not reported | A pass was discarded whenever the horizon had moved | One pass; only problems that end at or below the new horizon are dropped |
| After two lost log disks, no gap was reported | The checked range ended at the first gap | It ends at the last object |
| A damaged saved state was not reported | It was not read | The newest state and its pages are checked |
| A missing template gave `internal`, and no alert | The error of a page node replaced the problem | Problems are reported with the error |

**Not closed.** A saved state that is missing altogether cannot be told from a stop that saved nothing.

**Cost.** `verify` also downloads the saved unlogged tables.

**Tests.** `verify_names_a_gap_while_the_horizon_advances_below_it` and
`verify_names_saved_states_a_missing_template_and_a_gap_in_a_lost_log`.

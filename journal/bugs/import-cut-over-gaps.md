# A cut-over missed writes, or left the source read-only

Each was reproduced with the `bunting` command against a stock 15 source.

| Trigger | Effect | Fix |
|---|---|---|
| A second cut-over takes over from one that has stopped the writes | The first fails and resumes the writes after the second has stopped them. The second succeeds, and both sides admit writes | Only the source's session with an advisory lock stops or resumes them. A new holder ends the earlier one, and then checks that it still has the target's lock |
| An event trigger on `ddl_command_start` writes to a table | The guard refused the import's own DDL, including that which resumes the writes, so `--abandon` failed too. On `ddl_command_end`, no cut-over could succeed | The import's own transactions are exempt |
| `--skip-unsupported` for another reason, and the first large object appears later | The cut-over succeeded without it, and without a note | The option covers large objects only if the source had any at the start |
| `ALTER COLUMN ... TYPE` to the same type, with `USING`, after the comparison | Neither the stream nor the dump changed, and the tenant kept the old values | The `xmin` of each column's catalog row must be the same before the comparison and after the stop |
| The source is a subscriber | Its worker fires no statement trigger, and wrote after the cut-over | Refused until the subscription is disabled |
| A materialized view is first populated during the import | It stayed unpopulated in the tenant | The refresh also covers the source's populated views |

The earlier check before resuming, that the publication still exists, only covered a second cut-over that had already finished.
The test is `import_follow::cut_over_refuses_unstreamed_writes_and_fences_an_earlier_cut_over`.

# A template's copy tracked no statements, and a suspension changed a table's size

**Found by** an independent model that tested clients against a stock server.

| Symptom | Cause | Fix |
|---|---|---|
| `pg_stat_statements` stayed empty in a `TEMPLATE` copy | Tracking is a setting of the database, and no copy inherits those | `CREATE DATABASE` copies that one setting |
| `pg_table_size` lost 8 kB in a suspension | WAL omits a visibility map without a set bit, and so did the saved state | The state has its size, and still none of its pages |

**Cost.** One more entry of the saved state for each visibility map, in the same format. A copy also inherits a `compute_query_id = on` that the tenant has set.

**Test.** `database_copies::empty_visibility_map_keeps_its_size_and_a_copy_tracks_statements`.

# An undo repeated another cast than the migration ran

Found by comparing undos with a twin database on which the mistake never ran.

| Later migration | The undo applied | Cause and fix |
|---|---|---|
| `text` to a domain over `varchar(3)` | `abc` for `abcdef`, where the migration would have failed | An assignment cast was written as `::` without the modifier, but a domain has its own. Each such step is now a PL/pgSQL assignment |
| From an enum with a cast function, or with a cast that was dropped since | The value of the I/O conversion | The old value is read as `text`. Refused |
| `text` to an enum and back, with a renamed label between | The old label | Only the first and the last type were checked. Refused |
| A constrained domain with `DEFAULT now()` | The time of the undo | The rewrite was taken as proof of a volatile default. Refused |

`--set` also read an old column without its collation, and `--cascade` looked for statement-level triggers only on partitions, which have no copy of them.

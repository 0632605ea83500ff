# Recoverable tenant deletion

`tenant delete` erased a tenant at once, while a deleted branch or row was recoverable for the retention window.

| Option | For | Against |
|---|---|---|
| Move the record to a key by ID, and free the name | Scripts that delete and recreate a name keep working | Repair lists tenants by name, so it would miss these logs for a whole window. An undelete would change two objects while racing a purge |
| Keep the record under its name (chosen) | One compare-and-swap decides between undelete and purge. Repair already covers such records | The name is reserved until the purge |

Only the second was built, and neither was measured. Letting `tenant create` purge the previous tenant
implicitly was rejected: a provisioning script would then make a mistaken deletion permanent.

The deletion used to kill computes. A recoverable one suspends them, because only a clean stop saves unlogged tables.

# An undo failed on a published table, and named no next step

**Found by.** An independent model whose audit table had no key, under a publication for all tables.

**Cause.** PostgreSQL refuses a delete from a published table without a replica identity.

**Fix.** The refusal stays, and names both ways on. Setting `REPLICA IDENTITY FULL` for the undo's transaction would send deletes that
stop a subscriber whose table has no identity.

**Test.** `definitions::a_published_table_needs_a_replica_identity`.

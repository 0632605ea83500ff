# An import failed if the source refused a second connection in other words

**Found by** an independent model that tested the operator's tools, by reading.

**Symptom.** The import failed behind a pooler with one connection. A full `max_connections` or another `lc_messages` takes the same path.

**Cause.** It continued with one connection only after the message "too many connections".

**Fix.** Any failure of the further connection, or a wait of 60 s, selects that path. It makes the same checks after the dump, so a lasting error still fails the import.

**Test.** `import_values::copies_a_source_that_has_one_free_connection`.

# A repeated creation left an entry in the index of active tenants

**Found by** an independent model.

**Symptom.** Each repeated `POST /tenants`, and each reuse of a name, left an object in `catalog/active/` that outlasted the purge.

**Cause.** A creation first assumes that the key is absent, and announces a version from the clock. If the key exists, no write ever reaches that version, and only reached versions were removed.

**Fix.** An entry of a later series of versions than the record's is removed too. Announcing after the write would have left the entries that exist.

**Cost.** None measured.

**Test.** `the_entry_of_a_creation_that_found_the_key_used_is_removed`.

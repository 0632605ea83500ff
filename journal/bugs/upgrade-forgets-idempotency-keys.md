# A repeated request ran again after an upgrade

**Found by** an independent model.

**Symptom.** A request that c1fd502 had run was repeated with its key on 0.2.0. An undo with relative times deleted a later row, a setting was reverted, and a second token was created.

**Cause.** The operation ID hashed the body's `Debug` text, and three bodies had gained fields.

**Fix.** `request_encoding.rs` defines the text, field by field, with fixtures. A new field does not compile until it is encoded. The text equals that of 0.2.0, so both releases derive one ID during a rolling upgrade in any order. If the tenant remembers the ID that c1fd502 derived, the request takes that.

**Rejected.** Canonical JSON is shorter to write, but a controller of 0.2.0 would not recognize its IDs, and the old texts would still have to be kept.

**An undo with `Bunting-Branch-Id`** has its ID only in the database's ledger, so at first it still ran again. The worker now looks for both IDs there. Below format version 3 it also records both, for a repetition that reaches a controller of c1fd502. A worker of 0.2.0 knows only its own ID.

**Cost.** One more read of the record for a keyed undo, token creation or change of settings.

**Tests.** `bodies_keep_the_texts_of_earlier_releases`, `operation_ids_are_those_of_earlier_releases`, `key_of_an_undo_with_a_branch_id_is_recognized_after_the_upgrade`.

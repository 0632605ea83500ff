# `--exclude-table` left out the large objects of the other tables

**Found by.** An independent model that checked the fix of [a referenced object's removal](undo-unlinks-referenced-object.md).

**Symptom.** With `--exclude-table audit`, a document got its old size back and kept its wrong content. A row whose reference has the type `bigint` returned without its object.

**Cause.** That fix selected only the objects whose reference a reversed row gains or loses.

**Fix.** The option leaves out only the objects that the excluded tables' current rows refer to.

**Cost.** A scan of those tables' columns of type `oid`, if the commits changed an object. An object that went with an excluded table's row returns without that row.

**Test.** The case `objects-beside-an-excluded-table` of `selection::a_large_object_stays_while_a_row_refers_to_it`.

# After an upgrade, a GiST index of `ltree` missed rows

**Found by** an independent model. In a database with the default locale, `C.UTF-8`, `path ~ '*.Москва.*'` found 2,007 of 3,000 rows, and an index of `ltree[]` found 23.

**Cause.** The index stores a hash of each label in lower case. PostgreSQL 15 folds each byte, and 18.6 each character, so a label with a capital letter outside ASCII has another hash.
The upgrade refused such an index only in an ICU database.

**Fix.** It also refuses one if the encoding is multibyte and the locale is not `C`, and the repair of a branch that 0.2.0 has upgraded rebuilds it.
Admitting an index whose labels are all ASCII was rejected, because the branch would be closed for a scan of its table.

**Cost.** Users with only ASCII labels drop and create these indexes too.

**Test.** `upgraded_catalog::upgrade_refuses_changed_indexes_and_changed_privileges`.

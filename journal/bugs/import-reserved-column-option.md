# An import failed with a pg_dump older than its source

**Found by** the model that built the import between major versions, and again by one that tested the operator's tools.

**How it showed.** With `pg_dump` 18.6 or 15.18, a table created by 15.20 failed with `unrecognized parameter "pg_attver"`.

**Cause.** The newer server stores that option with a column, and an older `pg_dump` writes it like a user's option.

**Fix.** The import overwrites the option with spaces in the table definitions of the archive's table of contents. A replacement
in the whole stream was rejected, because it would change a row, a default or a function that contains the same text.

**Cost.** The import depends on the order of three fields in the custom format. It fails if it does not find a listed entry.

**Test.** `keeps_default_settings_and_omits_the_reserved_column_option` writes the option into a stock server's catalog. It
fails on 5a2e65e.

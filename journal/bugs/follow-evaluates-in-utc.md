# Followed rows were evaluated in UTC, and the comparison omitted generated columns

**Found by** two independent models. With a source in Europe/Berlin, 678 generated values differed and an expression index returned wrong rows, while the cut-over reported equality.
A plain `CHECK` with `timestamptz::date` stopped the import.

**Cause.** The applier's session had the fixed settings that give values one text form. The digest covered only the streamed columns.

**Fix.** The applier uses the settings that the import has stored with the database. `RESET` was rejected, because `PGTZ` in the user's environment would win.
A row without a key is still matched under the fixed settings: with `extra_float_digits = 0`, 0.3 and 0.1 + 0.2 have one text.
A second digest covers the generated columns. A difference is refused, or listed with `--skip-unsupported`, as in the initial copy.

**Cost.** A table with a generated column is hashed twice in one scan.

**Test.** `import_cut_over::evaluates_rows_with_the_settings_of_the_source_and_compares_generated_columns`.

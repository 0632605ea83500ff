# An update of a partition stopped an import from 15 to 18

**Found by** an independent model. The partitioned table had a `GENERATED ALWAYS` identity column outside its key.

**Cause.** The import asked the source whether an `UPDATE` may assign each column. From 17 on, a partition shares its root's identity, so the tenant refused.

**Fix.** The root's columns count too, so such a row is deleted and inserted. Asking the target was rejected: the source's answer is stored with the import, and this one holds for every version.

**Cost.** Such updates take that slower path on 15 too.

**Test.** `import_cut_over::evaluates_rows_with_the_settings_of_the_source_and_compares_generated_columns`.

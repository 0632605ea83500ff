# An undo changed values and definitions

An independent model that tested the recovery tools found this.

## How it showed

XML lost its declaration. Nested `tsquery`, `box2d` and EUC_JP values returned changed. A grant went to a new role with
an old name. Edits of `spatial_ref_sys`, index options, an identity's kind and inherited columns were not restored, and
an `ALWAYS` trigger fired.

## Cause

Values travel as UTF-8 text, with no check of the round trip. The compared definitions lacked those fields, and
statements name roles.

## Fix

XML is read by its cast. Other types whose text may be lossy are parsed again in the snapshot, and a value that differs
is refused if the undo needs it. Roles are checked by OID. The missing fields are compared and restored, an extension's
table is restored whole, and a superuser's function marks inherited columns and constraints.

## Cost

Extension types and databases in other encodings convert each value twice. Lossy values, a column of a stored row type
and `SET GENERATED` are refused. A composite type with a new field is a conflict.

## Tests

`values_survive_their_text_or_are_refused` and `definitions_return_whole_or_are_refused` in `undo_schema::exactness`,
and `undo_schema::version_18::restores_inherited_constraints_and_the_tables_of_extensions`.

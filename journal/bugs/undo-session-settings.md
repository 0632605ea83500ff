# Restored rows got other generated values

An independent model that tested the recovery tools found this.

## How it showed

With `ALTER DATABASE SET timezone` or `default_text_search_config`, a restored row had another day or other lexemes in a generated column
than before, or violated a check that it had satisfied.

## Cause

The transaction ran in UTC with the server's text search configuration. A check may be stable, and functions are often declared immutable
although they depend on these settings.

## Fix

The transaction takes both settings as `owner` gets them. Definitions are still compared in UTC. The role that wrote a row is unknown, so each
generated value that comes from a function which is not built in is also compared with the old one, and a difference is refused.

## Cost

That refusal, also where the function was replaced since. Such tables do not use `direct_updates`. An expression index has no old value to compare.

## Tests

`undo_schema::expressions::expressions_are_evaluated_with_the_settings_of_the_tenant`.

# Smaller faults of the console

**Found by.** An independent model that used the console as a new user would.

| Symptom | Fix | Test in `console` |
|---|---|---|
| A row's undo stayed blocked by a later `updated_at` | The dialog offers to keep each updated column | `rows::undoes_a_version_and_keeps_a_column_that_was_written_again` |
| The conflicts followed 100 sample rows | They come first | The same |
| A row's undo left "create function" in the history | The history omits the condition's temporary function. Dropping it in its transaction was tried first, and left "alter schema" | The same |
| "Only this row" stayed after Apply | It is hidden | The same |
| Values at 390 px had one character on a line | The columns' widths apply only to a table layout | `rows::shows_the_values_that_a_commit_has_replaced` |
| Long values looked equal | They start near their first difference | The same |
| A wrong escape in a key gave a JSON error | The error names the escapes | The same |
| A table filter hid the note about routine deletes | It stays, without the count of all tables | `timeline::a_delete_without_an_event_is_counted_and_its_bar_restores_it` |
| A protected branch offered Delete and Promote | They are hidden | `timeline::a_copy_of_a_replaced_branch_offers_its_successor` |
| Older connections were silently missing from the statements | The hint is always shown, and says to reconnect | `statistics` |
| The connections lacked their limit | The host reports it | The same |

# The console reported outcomes that it did not know

**Found by** an independent model that tested the console in Chromium, and killed controllers during requests.

| Symptom | Cause | Fix |
|---|---|---|
| "Nothing has changed yet" beside an applied undo; only an error after an applied promotion or restore | A lost response was shown like a refusal | The dialog says "may have been applied" until an attempt succeeds, and leaves that as a notice |
| Cancel on a repeated restore deleted `main` | The repetition returned the copy under its promoted name | Cancel keeps a copy that an earlier attempt may have created |
| Apply skipped conflicts that no preview showed | `skip_conflicts` had no bound | The request has `conflict_count_max`, which the undo's transaction checks |
| No message for a blocked undo after Escape | Only thrown errors became notices | A blocked apply throws |
| A bar restored to after a drop or an update | Deletes were preferred | It takes the first destructive event |
| Dialogs omitted the migration and the database; a zoom and a password outlasted their tenant; the tenant list was never refreshed | Omissions | Each is shown, reset or read again |

**Rejected.** Deleting the canceled copy by its ID: the promoted `main` has that ID. A second preview before
the apply: conflicts can arrive after it too.

**Cost.** Each refresh also lists the tenants. The bound is a count, so a new conflict passes if a previewed one
has disappeared.

**Tests.** `recovery`, modules `console::outcomes` and `console::views`. They lose the response in the browser.

# The console acted on another branch than it showed

**Found by** an independent model that tested the console in Chromium.

**Symptom.** With a dialog open, the command line promoted, deleted or recreated a branch. Confirming then
deleted, promoted, expired, undid, restored or undeleted whichever branch had the name. After one promotion,
Promote on a second copy defaulted to `main-before-…`. A branch that took a deleted parent's name was offered
as the parent, and the list of deleted branches had one entry per name.

**Cause.** The console identified branches by name alone.

**Fix.** Each change sends the IDs from the list that its dialog opened with, and the controller checks them
inside the write. A branch object has `parent_id`. The default target follows a replaced parent to the name that
it had.

**Rejected.** Defaulting a copy of a copy to `main`: nothing tells it from a copy of `staging`, whose promotion
would then replace production. That dialog has no default.

**Cost.** One more field per branch in the API, and one more choice for a copy of a copy.

**Tests.** `recovery`, module `console::identity`.

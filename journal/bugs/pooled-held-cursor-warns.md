# A held cursor caused warnings on the pooled URL

**Found by** an independent model, which compared the replies of generated sessions on both URLs, message by message.

**Symptom.** While a session had a cursor `WITH HOLD`, as for Django's `iterator`, each transaction sent `WARNING: leaked hash_seq_search scan`.
After 100 `Sync` messages without a transaction, the session ended with `too many active hash_seq_search scans`.

**Cause.** The shim calls `ThereAreNoReadyPortals` between transactions. That function leaves its scan open when it finds a portal, because PostgreSQL's own caller then raises an error.

**Fix.** The shim ends the scan. It costs nothing.

**Test.** `held_cursor_causes_no_warning`. The drivers' differential test compares no notices.

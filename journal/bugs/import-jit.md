# An import exceeded a statement timeout on an empty source

Found by an independent model that tested recovery.

**Cause and fix.** The server compiled the catalog query with JIT, which took seconds. The session now turns JIT off. No test covers it.

# A purge left verifiers and saved pages on compute hosts

**Causes.** A password rotation sends its record 2 s after its catalog write, and a host stored it after the purge. And the catalog
forgets a purge after one retention window, so a host that was down for longer never heard of it.

**Fix.** A host remembers its latest purges and ignores a later rotation. The last pass of a purge asks the hosts again, which covers a
host's restart in between. For a host that is still down, the controller stores an empty object under `missed-purges/`, and delivers it when the host returns.

**Rejected.** A page node erases a closed branch's files if the store has no manifest for it. A host cannot: a branch that was never opened
has no manifest either, and losing its verifier would let a cached spec accept the old password.

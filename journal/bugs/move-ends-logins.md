# A move fails the logins that are in progress

**Found by** an independent model that tested the clients: 15 logins failed in 55 moves, although the page on moves said that new clients wait.

**Cause.** A client waits only until its admission. From then on it has a backend, which the move ends like every other.

**No change of code.** A SCRAM exchange cannot continue on another server. If the move waited for it, the session would end at its first statement instead,
and the client would reconnect just the same. The page now says so.

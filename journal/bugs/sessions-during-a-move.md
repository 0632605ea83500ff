# A move dropped cancel requests, and a declined one ended sessions

**Found by** an independent model that tested the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A cancel request had no effect during a move | The process that reads it ended like a session between transactions | Only a connection that has sent a startup packet ends |
| Each declined attempt to shed a compute ended its other sessions | A transaction that had just begun passed the first check, and declined the move after the sessions had ended | Sessions are first held between transactions, and end only when all are |
| The compute never suspended after that | An ended session skipped the exit handlers, one of which lowers the count of clients | The handler that skips the libraries' destructors runs last |

**Cost.** A declined attempt holds sessions for up to 3 s. A backend that then takes 3 s to exit still declines the move after other sessions have ended.

**Tests.** `moving_sessions`.

# A relayed session lost the end of its last result

**Found by** an independent model that tested the clients.

**Symptom.** A client that read slowly got a reset inside a result after the backend had exited on its idle timeout.

**Cause.** The relay's socket limits TCP's retransmission timeout to 1 s. With that limit, Linux discards a closed socket's unsent bytes after about a second.

**Fix.** A backend restores the default limit as it exits.

**Cost.** None.

**Test.** `relay_answers_a_burst_and_delivers_a_last_result`.

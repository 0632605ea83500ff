# A passed session hung on a paused host

**Found by** an independent model that tested the clients.

**Symptom and cause.** After a failover, a session whose socket the proxy had passed to the paused compute stayed open, because no running process had that socket.

**Fix.** The proxy keeps a copy until the backend exits, which it learns from the handoff's Unix socket. It shuts the connection down
once the host has been silent for 5 s and the branch has another writer.

**Failed attempt.** Watching the route from the first missed ping, as for a relayed session. A lookup starts the next writer, so a host that
resumed at once was fenced; `previous_writer_is_shown_until_a_job_fences_it` showed that.
The first fix watched the host only once the backend had the socket. Another independent model showed that a login in progress still hung.

**Cost.** Two descriptors in the proxy and one in the backend for each passed session. If a backend is killed while its proxy is paused, the client
learns of it only when the proxy resumes; an expected failure shows that. It takes two faults where the fixed hang took one, and only a third
holder of the socket could end it. A proxy that has restarted no longer has the copy. A [later fix](passed-session-without-its-proxy.md) added that holder.

**Test.** `session_on_a_paused_host_ends_at_the_failover`.

# A passed session hung if its proxy was paused or had restarted

**Found by** an independent model that tested the clients, and by the model whose [fix](passed-session-on-paused-host.md) had caused the first case.

| How it showed | Cause |
|---|---|
| A backend crashed while the proxy was paused, and the client hung | The proxy's copy kept the socket open |
| A host paused after the proxy had restarted, and the client hung | No running process had the socket |

**Fix.** The proxy sends another copy to the host, through a Unix socket in a directory that only the host's user can enter. The host ends the
connection's output when the backend exits. A proxy that starts asks each host for its copies, and watches them like its own.

An independent model that tested this found that a paused host's copy now hid a backend's crash. So the proxy ends the output too
(`session_of_a_killed_backend_ends_while_its_host_is_paused`).

**Rejected.** Taking the socket from the backend with `pidfd_getfd` only when it is needed. That requires the right to trace another user's process.

**Limit.** A proxy that starts during the host's pause gets no copy until the host resumes, because only paused processes have the socket.

**Cost.** One Unix connection for each passed session, and two descriptors in the host, up to a quarter of its limit. One new internal request.

**Tests.** `session_of_a_killed_backend_ends_while_its_proxy_is_paused`, which was an expected failure, and `sessions_on_a_paused_host_end_after_a_restart_of_their_proxy`.

# A lost proxy's session kept its row locks for 50 s

**Seen** once in a test with three zones, and reproduced by the model that fixed it.

**How it showed.** Each machine had its own network namespace, on a release build of 99fba4a9. Three relayed sessions each locked a row. Their proxy's machine was
cut off and killed, and other sessions then updated those rows.

| The session was | Its lock lasted |
|---|---|
| Idle in its transaction | 48.9 s |
| About to reply | 15.9 s |
| Blocked by a client that did not read | 15.9 s |

**Cause.** A relayed socket has no `TCP_USER_TIMEOUT`, because a client may stop reading for any time. So the kernel's default of nine keepalive probes applied, 5 s apart.

**Fix.** It has 16 probes, 1 s apart, after 5 s of silence. Fewer would end sessions in a partition of under 15 s, which they must survive.

**Not covered.** Before Linux 6.15, `net.ipv4.tcp_retries2` alone bounds the other two cases. No such kernel was run.

**Cost.** An idle relayed session no longer survives a partition of 21 to 45 s.

**Test.** `idle_relayed_session_ends_soon_after_the_peer_timeout` checks the socket's options. No test of the suite drops its packets.

# Socket passing against relaying

This entry was written after the design, from the code, its history and the notes on a prototype.

## Problem

Every client reaches its compute through the proxy. A relay adds two reads, two writes and up to two
wake-ups to each round trip, and pgbench's simple-update makes five round trips for a commit. In a
prototype, a cleartext relay cut select-only from 323,000 to 154,000 tps and tpcb-like from 19,700 to
11,800. With the socket passed to PostgreSQL, no cost was measurable.

## Steps

| Commit | Change | Reason |
|---|---|---|
| 8e48258 | A backend takes a cleartext client's socket | The backend receives it, not the postmaster, which must never block |
| c2009bf | The same for TLS 1.3: the proxy completes the handshake and sends the traffic secrets along | Clients outside loopback must use TLS, so none of them had the fast path |
| 943b9b1 | The compute host passes a relayed session's stream to the backend | A session between machines had crossed two relays |
| 4c685e2 | Each proxy thread has its own runtime and epoll set | On a work-stealing runtime, the thread that polls wakes another to handle the message |

No measurement of the last two steps alone was recorded.

## TLS options

Only the last was built, beside the relay.

| Option | Objection |
|---|---|
| Pass the socket before the handshake, and route by SNI | Every tenant's process would hold the private key, and the route is in the encrypted startup packet |
| Kernel TLS | The module is often unavailable |
| **The TLS 1.3 record layer in the shim** | Chosen. It is code of our own on a security boundary, so it is tested against rustls. PostgreSQL sees no TLS, so there is no channel binding |

## Result

Commit 25767ec, 32 clients on 32 cores, medians of three runs in transactions a second.
[commit.md](../docs/performance/commit.md#socket-passing) has every run and the commands.

| Workload | Passed | Relayed | Loss | Proxy CPU for a relayed transaction | Peer, with no proxy |
|---|---|---|---|---|---|
| select-only | 130,791 | 81,171 | 38% | 71 µs | 128,057 |
| select-only, TLS | 99,904 | 62,546 | 37% | 89 µs | 90,363 |
| simple-update | 17,786 | 10,282 | 42% | 428 µs | 12,203 |
| simple-update, TLS | 14,847 | 8,608 | 42% | 507 µs | 10,035 |
| simple-update, 1 ms to the log | 9,992 | 7,063 | 29% | 415 µs | 8,102 |
| The same with TLS | 9,651 | 7,421 | 23% | 455 µs | 7,573 |

A passed session is as fast as a direct one, and the shim's record layer is no slower than PostgreSQL's
OpenSSL. The relay still loses nearly as much as the prototype's did, and falls behind the peer. TLS is
about a fifth of its CPU time, so a faster cipher would not help.

Passing is the default. The relay stays because a socket cannot leave its machine, and `--always-relay`
exercises that path on one. `splice`, `io_uring` and an eBPF socket map were not tried.

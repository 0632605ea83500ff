# The encoding of messages

## Problem

0.1.0 sent postcard, which is positional. Any new field made old and new nodes misread each other,
so every upgrade stopped the whole cluster. A `GetPages` response was also copied twice: into the
encoder's buffer, and out of the decoder's.

## Options

Copies of the append and acknowledgement types, with values of a 20 GB log, in a release build. The
time is one encoding plus one decoding: the range of three runs' medians, on a 32-core machine
with a load average of 35 to 47. Bytes exclude the 16-byte header and the WAL.

| Encoding | Append, bytes | ns | Acknowledgement, bytes | ns |
|---|---|---|---|---|
| postcard | 76 | 235-247 | 86 | 240-343 |
| rmp-serde, full names | 238 | 441-831 | 423 | 809-1,553 |
| cbor4ii, full names | 238 | 542-803 | 424 | 897-1,369 |
| minicbor-serde, full names | 238 | 820-1,449 | 424 | 1,426-2,428 |
| **rmp-serde, short** | 122 | 311-519 | 151 | 428-720 |
| cbor4ii, short | 122 | 430-550 | 151 | 507-757 |
| minicbor-serde, short | 122 | 569-942 | 151 | 770-1,291 |

"Short" has one-letter names, small values such as `LogPosition` as tuples, and omits zero leases.
Full names would have made an acknowledgement five times as large.

Not measured: prost and minicbor's own derives, which need a tag on every field and a second set of
derives or types beside the serde ones that stored formats use.

## Decision

MessagePack by name, short on the commit path only. Over three members, a flush costs 333 bytes and
about 1 to 2 microseconds more than with postcard. `Change` is a tuple too: by name, the eight million
of one response would exceed the message limit. End-to-end throughput was not measured.

The method and the error flag moved from the body to the frame. A page response's body is
therefore the pages, written with its header in one vectored write and returned as the receive buffer.

A log stream skips a message that it cannot decode. Closing the stream would let one branch's new
command stop the commits of every other branch on that host.

## Refusing 0.1.0

0.1.0 closes a connection with another version without a word, which looks like a crash. So a
client that sees an early close tries the old handshake, and names the version if that works. A server completes
the old handshake and sends one error in the old encoding, which 0.1.0 then reports.

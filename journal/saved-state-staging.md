# Unlogged tables are staged on the host's disk

## Problem

With a mock in front of the object store, release 0.1.0 emptied unlogged tables in a clean suspend, and
reported success:

| Fault | Cause |
|---|---|
| One 403 | Only `Unavailable` was retried, and a failed stop was logged and not returned |
| 85 s of 503 | The stop had a 60 s timeout, after which the only copy, an unnamed cache file, was closed |
| 10 MB/s | Eight 8 MiB uploads need 6.7 s, and each attempt was cancelled after 5 s |
| A gateway's 404 at the next start | Any 404 except `NoSuchBucket` counted as absence |

Reading the other stop paths found four more. SIGTERM killed computes after 8 s. A drain ignored the
result of the stop. A client that reconnected between a drain's stop and its catalog write started the
compute on the old host, which made the saved state obsolete. A client that brought a promotion's new
writer generation to the host killed the compute that was about to be suspended. The last two need no fault.

## Options

Only the last was built; the others were rejected by argument.

1. **Retry for ever while stopping.** Smallest, but an idle timeout during an outage would then make a
   branch's logged data unavailable for the whole outage, and killing the host would lose the tables.
2. **Probe the store before stopping.** The store can fail after the probe.
3. **Restart PostgreSQL on the old cache file.** Needs a second boot path, and does not survive the host.
4. **Write the state to the host's disk, and upload in the background.** It costs one more local copy of
   the changed pages, with an `fsync` for each 8 MiB. A wake no longer waits for the upload. Option 1
   remains for a disk that is low or fails.

The stored format is unchanged. A move is now allowed only by the old host, which knows whether an
upload is pending, and which refuses starts from the request until the catalog write has had 20 s.

A host that waits for an upload after SIGTERM answers pings, so nothing fails over. That would have kept
its other branches down, so a stopping host releases them as an overloaded one does.

## Results

The same four scripts, one run each, with a development build on a loaded machine: all rows were kept. At
10 MB/s, a 112 MB table was suspended in 12 s, with 14 uploads for its 14 page objects. These uploads are
neither hedged nor cut into short attempts, because both take bandwidth from the attempt that would finish.

## Errors taken for absence

The audit listed each discarded `Result` and each existence check in the server and CLI crates, except the
shim and the WAL decoders, and read the candidates.

| Place | Change |
|---|---|
| GET, range GET and DELETE | A 404 without `NoSuchKey` is retried. This covers the catalog, manifests and the archive too |
| HEAD | Its 404 has no body, so a GET confirms it |
| Conditional PUT | `object_store` turns every 404 into a false precondition. Only `NoSuchKey` is one now |
| Saved state of another format version | Fails the start |
| Rebalancing took a host that did not answer for one without a compute | The host decides |
| `bunting up` took a failed `stat` for a missing file | Fails |

Left as they are: caches with an authoritative copy behind them (the local copy of a state, a host's
verifier), a log node's restart record, whose absence is the cautious reading, and PostgreSQL's statistics
file.

A damaged state first counted as a crash, with an alert, on the guess that a refusal would bring nothing
back. That was wrong: a damaged staged file made the host delete intact page files beside an intact local
copy, and one garbled response emptied the tables for good. A start now tries every copy and otherwise
fails. The logged data stays reachable through a copy of the branch.

## Outdated copies

The local copy replaced a damaged staged state even if it was from an earlier stop. The upload then deleted the newer
page files as obsolete. The staged file's name now has the stop's LSN, which damage to its content leaves readable.
The local copy was also written first, so a crash before the staged state left a copy whose page files the next
process deleted. It is now written second.

A host that dies before its upload has confirmed nothing: an idle suspension has no client, and a requested one fails
until the upload ends. The branch then has empty unlogged tables, as if the host had died a moment earlier with
PostgreSQL running. Waiting for that host instead would make logged data unavailable.

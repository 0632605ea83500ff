# Verifying layers before their log goes

**Problem.** A fleet test flipped bits in a stored layer while the archive still covered it. Cleanup then deleted that archive without
reading the layer. The damage metric stayed 0, the page node's intact cached copy was never uploaded, and with empty caches the table was lost.
A flush is never read back, and a compaction's output only once, up to a window before its log expires.

## What to verify

| Option | Reads | Result |
|---|---|---|
| `bunting verify` before each cleanup | The whole window in each step: 168 times the stored bytes per week (calculated) | Rejected |
| Read each flush back | Once | Rejected: a week old when it matters |
| Every run that overlaps the passed log | All history and summaries, and a run that contains the step every hour | Rejected: a 40 GB run of a tenant that writes 1 GB an hour would be read 40 times over (calculated) |
| Only what stays readable and loses its source | One epoch per step, and one per passed pin | Chosen. 1.08 and 1.30 bytes per byte of log in the small space tests |

A run loses its source at one moment: a history run when the horizon passes its floor, a summary when the horizon reaches its ceiling. The
rule needs no stored state beyond the manifest's horizon, so no format changed. A run that contains the step is verified again if that is
cheap, because a cache may still save it. The first limit for that was 64 MiB; 30,000 tenants that are cleaned hourly could then read 550 MB/s
(calculated), so it is 8 MiB.

## When

One verification before the publication is not enough. A child can be added between the two, and its pin keeps an epoch that was to be dropped.
A controller can also die after it has published, and the deletion then comes days later. So the same request precedes the deletion, with the
published pins. The page node remembers intact runs for half a cleanup interval, which makes the second request a read of the manifest. It times
them from the end of a pass: timed one by one, a pass that outlasts the limit would always be repeated in full.

The controller gates the deletion, and not the page node's own collection, because the log is shared by all shards. A page node of the previous release
refuses the new method, which holds the horizon until it is upgraded.

Compaction already read its output back before it deleted its inputs. But a job that resumed trusted the part that it had verified before the
interruption, however long ago, and read the rest from the disk cache. After ten minutes it now starts over.

## Rebuilding from a cache

| Option | Result |
|---|---|
| Rewrite the run under a new ID, reading through the cache | Rewrites a terabyte for one block, leaves the sibling of a split with the damaged run, and empties the standby's cache |
| Write the original bytes back under the same key | Chosen. Every byte belongs to an extent with a checksum, so the store, the disk cache and the standby can each supply a part |

The write is a compare-and-swap on the damaged version, and the manifest is held meanwhile, so it cannot bring back a deleted object.
A recovery that fails remembers its object and starts there next time. Otherwise each read of a lost block would wait for a scan of the run.

## Not built

A scrubber for the layers below the horizon. It needs a stored cursor and a byte budget, and can then feed runs to the same pass (`branch/verify.rs`) and the same rebuild.

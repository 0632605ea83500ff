# Cleanup: clocks, purges and tests that can fail

## The clock

One wrong clock must not erase a week of history.

| Option | Result |
|---|---|
| The earlier of the controller's clock and the log nodes' median | Survives any one wrong clock, but not a bad time source that steps all of them |
| Also at most twice the monotonic clock's rate | The first version. It passed a short test, but after a step it gains a second per second, so it uses up the 60 s margin in a minute and then erases real history |
| Also at most the monotonic rate plus 0.1% | Chosen. The margin lasts 16 hours. NTP slews by at most 0.05%, so an ordinary correction is followed |

The doubled rate had a purpose: after a backward step, the remembered time had to catch up again. The
chosen version keeps its anchor through a backward step, so it needs no catching up. Its cost is that a
deliberate forward step delays cleanup until the controllers restart.

Visits were scheduled by the wall clock and fell due by the cleanup clock, so a visit scheduled during a
jump would have lain eight days ahead. Both now use the cleanup clock.

A test of a single jumped controller proves nothing: the object store rejects its signatures. The tests
step the object store's clock too.

## When a purge is finished

The first version forgot a branch or tenant once a pass found no object, a margin after the deletion.
Reading it showed three ways to leak objects for good: the margin is half a second at a short retention,
below a delayed upload; a page node that had lost the shard was not told; and a node that was down was
skipped and could write later.

| Option | Verdict |
|---|---|
| Scan the bucket for IDs that the catalog does not know | Deletes on the strength of an absence. One catalog fault would then destroy data |
| Keep every tombstone for the whole window | Safe, but a deleted tenant would leave an object for seven days |
| Repeat until a grace period is clean with every node up, or else for one window | Chosen |

One leak remains by choice. A controller that dies between starting a restore's compute and publishing
its branch leaves a few objects until the tenant is deleted. Removing them sooner needs the first option.

## Idle branches

Every visit sent a garbage collection to every branch with a horizon, which opens the branch on its page
node and follows its log for a minute. A controller now remembers each branch's last horizon and pin
count, repeats a collection once, and then skips it for four windows.

## Planted bugs

`scripts/plant-retention-bugs` has twelve, and each is caught. The first version of the tests missed two:

| Missed bug | Why | Change |
|---|---|---|
| The archived position passes an earlier upload | At one upload per 200 ms, none overtook another | One upload per 20 ms |
| A horizon is published before the layers are durable | Tiny memtables had always flushed already, and log nodes still held the log that the archive had lost | A test whose memtable never fills, and log nodes that keep 3.5 MiB of archived log |

The second is the usual trap: a cache conceals the loss, and a log node's journal is such a cache.

Restores by time cannot race with cleanup unless a controller stalls, because cleanup trails the window
by a tenth. The race test therefore also pauses controllers, and requests a third of its branches by LSN
in the range where the horizon moves.

## Outages in 0.1.0

`make test-retention-full TEST=NAME`: single runs of commit 8d4d2dc on a shared, loaded 32-core virtual machine.
The compute is killed and restarted during each outage. The nodes have their smallest memory budgets:
256 MiB for a log node and 512 MiB for the page node.

| `TEST` | Outage | Log | Archive catches up | Peak memory: log node, page node |
|---|---|---|---|---|
| `outage_at` | 67 s | 38.5 MB/s | In 21.9 s, at 3.1 times the write rate | 174 MiB, 402 MiB |
| `long_outage` | 610 s | 5.2 MB/s | In 17.5 s, at 35 times the write rate | 189 MiB, 428 MiB |

The target is three times the write rate. A restore of an archived instant is refused after 9 s, because
the catalog cannot be written.

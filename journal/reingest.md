# Rebuilding layers after a faulty release

## Problem
A redo bug stores wrong pages with valid checksums, so no verification finds them. The manual's only advice for stopped ingest was an earlier restore,
which drops acknowledged commits although the archive has them. Wrong pages are also in children, standbys, materialized values and computes.

## Options
None but the last was built, so there are no numbers for the others.

| Option | Verdict |
|---|---|
| Rebuild run by run, as for damage, while the tenant serves | No downtime, but the tenant keeps serving wrong pages, and compaction copies them into the runs that were just rebuilt |
| Record the redo version in each run | Needs a new manifest format, and says nothing about runs that exist. The store's modification times already say which release wrote a run |
| A marker in the catalog, which each page node applies when it loads a manifest | Atomic, but adds a case to every load, to splits and to standbys, and needs each ancestor's horizon in the spec |
| Take the manifest back, and let ordinary ingest continue | Chosen. No new read path, and every cache of layers is keyed by run ID. The tenant is down while it catches up |

## What the first design missed
- **Which runs are suspect.** The LSN at the release's start is not enough: its compaction writes images at older LSNs too. So a run is suspect by the time at which it was stored.
- **Slow tenants.** Resuming only at the start of a run fails them, because small flushes merge into one run that contains the horizon. Ingest therefore also resumes at the
  horizon itself, with the run clipped there, as a child does at its branch point.
- **A late request.** A rewind that arrives after the hold has ended could go back to log that cleanup is deleting. The end of a hold raises the assignment, which fences it.
- **Order.** Rewinding parents first does not help while an open child holds its parent's old manifest. The shard stays closed for the whole request.

## Test
A debug build zeroes a given text in every page that it replays. The test checks that main, a child and a past instant return wrong rows from a corrected page node,
and right ones after the command, with the computes still warm and again from empty disks.

## With a backup

A test showed that the loss of the bucket soon after a reingest brought the wrong layers back: the log nodes had the record,
and the backup had the earlier manifests. `recover` could rewind them, but it does not know `--since`, so a large tenant would replay its whole window.
Instead a reingest succeeds only once the backup has its record, which follows the rewound manifests. The cost: it fails while the
backup is down, although the tenant already serves correct pages, and cleanup stays held until it is repeated.

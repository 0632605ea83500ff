# Finishing a recovery in the console

## The problem

A trial in a browser found four ways to get a wrong result from the console, and no way to finish a
recovery in it. Three of the four had one cause: a control acted on what the page had loaded earlier.

## Decisions

**A click on a bar.** It restored the pixel's time. A bar is at least one second wide, so that time could
be after the delete that the bar shows. Only the newest 100 events had markers to click instead.

- More markers only move the limit. There are now 1,000, but the click does not depend on them.
- The bar's start is always before the delete, but a bar of a seven-day view is about an hour wide, and
  the copy would lack up to an hour of good commits.
- Chosen: read the bar's own events on the click, and take the instant before the earliest large delete.
  The bar's start is the fallback. The largest delete was rejected, because a copy from between two
  deletes lacks the rows of the first.

**Cancel.** The controller completes a request whose client disconnects, so aborting it cancels nothing.
A restore can wait for 55 s, which is too long to disable Cancel, so the console deletes the branch when
the response arrives. A promotion or an applied undo has no such inverse, and disables Cancel while it runs.

**The source of a second restore.** Switching to the parent automatically would be wrong for a long-lived
branch such as `staging`, and for a promoted `main`. The dialog keeps the selected branch, says what the
copy will lack, and offers the parent. The command line reads the source concurrently with the restore.

**Copy.** A periodic refresh still leaves seconds in which the URL is dead, so Copy reads it on the click.

**Times.** `<input type="datetime-local">` and `Date` have milliseconds, and the instant before a commit
needs microseconds. The field is text, and the fraction is never converted. A local time that a clock
change repeats or skips is refused, because `Date` would silently choose one offset.

## What failed

- One marker per pixel: in a screenshot of a dense migration, the markers' outlines covered each other
  and the densest part looked empty. Markers are now at least 12 pixels apart.
- Counting a burst that covers the clicked bar as that bar's event: steady updates formed one burst of
  151 commits, so a click on any plain bar would have offered the start of the traffic.
- Nested lists put the sixtieth branch off screen. Indentation now stops at depth 4, and deeper branches
  name their parent.

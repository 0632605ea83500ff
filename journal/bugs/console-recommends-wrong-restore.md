# The console recommended restores that lacked the rows

| Fault | Cause | Fix |
|---|---|---|
| On a promoted `main` it offered the abandoned branch as the source | Every branch with a parent counted as a copy | No such offer for a promoted branch, or for an instant from the branch's own history. The command's note follows the first rule |
| It denied a large delete, and its bar restored to a later, smaller one | Routine deletes are no events, and the bar never compared its rows with its events | A note counts the unlisted rows. A bar restores to an event only if the events account for all its deleted rows |
| A bar inside a burst restored part of it | Bursts that began earlier were ignored, because one can be hours of ordinary traffic | It restores to before the burst. If the bar has its own event, the dialog names the burst |
| A bar in which a burst began omitted an earlier delete without an event | The burst's rows in later bars made up for that delete in the comparison | Only single commits account for a bar's rows |
| A retry reported a change that someone had reversed | A repeated request returns the branches as they are now, and the notice assumed the outcome | The notice follows the response |

On a busy branch most bars now restore to their own start, because some small delete is unlisted. The markers still give each event's instant.

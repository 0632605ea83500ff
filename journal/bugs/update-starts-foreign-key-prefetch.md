# An update started a prefetch for foreign keys that it did not check

**Found by** the counters of fetched pages: with a cache of 0.8%, a dense commit prefetched 0.2 to 0.7 pages by its plan, and up to 1.9 on separate machines, and read few of them.

**Cause.** The prediction took the first row that it found in a trigger slot for the one whose trigger was running. An `UPDATE` leaves its last row
in the old slot even if it queues no event. That row's `xmin` is that of its bulk-loaded neighbours, so they looked like further inserted rows, and their
pages, their customers' leaves and their customers were fetched. A stream also fetched pages that only PostgreSQL's buffers had, although a short
statement reads them at once.

**Fix.** A slot counts only if its row is new, or was recorded as deleted. My first version ignored that an insertion's row is in the old slot too, and an existing test caught that.
The first 64 pages of a transaction's streams are not fetched from behind a buffer.

**Test.** `check_of_one_inserted_row_prefetches_nothing_for_an_updated_table`. Its statements prefetched 13 pages before, and none after.

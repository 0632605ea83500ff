# A page node never recovered from an outage that used up its file descriptors

**Found by** a model that read the code, and reproduced by another, with a limit of 200 descriptors and memtables of 128 KiB.

**Symptom.** After the object store had returned, the node uploaded and ingested nothing, and a branch's creation hung. It still counted as `up`.

**Cause.** Each spilled run is an unnamed file, and only their bytes were limited. Those files took the descriptors of the closed connections, and
only an upload frees them. With the default sizes, that takes a low limit, or many branches, whose memtables are flushed while small.

**A wrong first result.** With an injected outage the node recovered, because a status 503 keeps its connections open. The store has to be killed.

**Fix.** Spill files may take a quarter of the descriptor limit. Past that, ingest waits as it does past `--layer-spill-size`.

**Rejected.** A permit for each file. A standby keeps its files until its owner publishes, so two nodes could wait for each other. A branch whose own uploads
have not yet stalled for 3 s therefore still stages up to eight runs, as under the limit on bytes.

**Cost.** Under a low limit, commits slow down earlier in an outage.

**Test.** `uploads_resume_after_more_flushes_than_the_page_node_has_descriptors`.

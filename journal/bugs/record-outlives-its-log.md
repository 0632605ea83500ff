# A recovered record relied on log that was lost

**Found by** an independent model.

**How it showed.** A token survived without the masking before it, and later writes passed its LSN. A preview whose branch point was lost showed its ancestor's unmasked rows. A promotion stayed without its sequences, and a key repeated.

**Cause.** A record reaches the backup within a second, and the log within ten. The recovery moved a lost branch point back, and kept every LSN in the record although continuations reuse them.

**Fix.** A promotion stores the LSN that it relies on. The backup reads that log, and a token's, from the log nodes before it writes the record. The recovery drops and lists each branch, promotion and token whose log it lacks, and gives a dropped promotion's name back.

**Rejected.** Making the record wait for that log: a tenant that promotes continuously would never be copied, and a log that has lost its disks would hold it forever. Making every record wait for all earlier log doubles the lag.
Repeating only the merge of the sequences: a masking before the promotion would still be undone under the replaced branch's URL.

**Cost.** One round trip to the log quorum at the end of a promotion. A promotion from before format version 4 has no LSN, and is kept.

**Test.** `promotion_and_token_reach_the_backup_with_their_log`, and two tests in the catalog's `recovery.rs`. One of them replaces the test that expected the moved branch point.

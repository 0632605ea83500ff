# A relayed or pooled session lost its last result after a long stall

**Found by** an independent model, which looked for the cause of one failure of `relay_answers_a_burst_and_delivers_a_last_result` at a load average of 550.

**Symptom.** A client that had not read for some seconds when its session ended got a reset inside its last result.

**Cause.** [The earlier fix](truncated-last-result.md) restores TCP's default retransmission limit as the backend exits. But Linux keeps its count of window probes, and discards
a closed socket's output once that count reaches ten. Under the limit of 1 s it rises by one each second. In an experiment with two sockets, a close after a stall of 8 s lost nothing, and
one after 9 s lost the output. A backend that exits that late explains the failure under load, which is not proven. The pool never restored the limit.

**Fix.** The host keeps the stream open until the proxy has acknowledged its end, for at most 5 minutes.

| Rejected option | Why |
|---|---|
| No retransmission limit on client streams | After a partition, a lost reply would wait for as long as the partition lasted |
| The backend waits before it exits | It would delay a clean stop |

**Cost.** Two descriptors in the host for each relayed session, within the quarter of its limit that copies of sessions may use. A session beyond that has only the earlier fix.

**Test.** `relay_and_pool_deliver_a_last_result_after_a_long_stall`: 2 of 12 relayed and 5 of 12 pooled results were lost before.

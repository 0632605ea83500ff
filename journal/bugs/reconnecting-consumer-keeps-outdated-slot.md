# A consumer that reconnected quickly kept an outdated slot until writes stopped

**Found by** an independent model.

**Symptom.** A slot 600 million transaction IDs behind stayed valid while its consumer reconnected after 0.1 s and confirmed nothing.

**Cause.** The worker terminated the holder, and looked again a second later, when the slot had a new one.

**Fix.** The worker terminates each holder until the slot is free, checking every 2 ms, and acquires it at once. A blocking acquisition was rejected, because it would wait forever behind a new holder.

**Cost.** The worker logs no other slot's progress for up to 2 s meanwhile.

**Test.** `a_slot_neither_fills_the_disk_nor_blocks_freezing` has such a consumer.

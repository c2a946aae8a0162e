# Consumers never received a partition with a distant quorum

**Found by** an independent tester (a model) of clients. At a round trip of 300 ms, three clients received nothing from 6 of 20 partitions.

**Cause.** A read had 250 ms for its confirmation, and a second attempt only if no partition of its request succeeded.

**Fix.** Each group adds two round trips to its quorum to a read's timeout. The second attempt stays, for a stall that no heartbeat has measured yet.

**Cost.** A distant partition delays the others of its request by its round trip.

**Test.** `TestReadTimeoutCoversTheRoundTripToTheQuorum` fails without the fix. The tester's reproduction held in 1 of 1 runs. Its variants were not run.

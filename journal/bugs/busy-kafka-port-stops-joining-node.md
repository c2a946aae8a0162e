# A briefly used Kafka port stopped a joining node

**Found by.** Code review (a model).

**Symptom.** In a test, `Serve` failed with "address already in use" at the join, which stops the node.

**Cause.** A node that has refused a client before its join closes its listener, and made one attempt to listen again. Another socket can take
the port meanwhile, such as an outgoing connection if the port is in the ephemeral range.

**Fix.** It retries for 5 s. After that it still exits with the cause, as at a start. Retrying for good was rejected: the node would lead
partitions that no client can reach.

**Cost.** None.

**Test.** `TestNodeListensAgainAfterItsAddressWasInUseAtItsJoin` fails with that error without the fix.

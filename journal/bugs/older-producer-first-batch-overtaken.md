# A producer that is older than its topic lost its first batch

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** A Java producer's first batch got MESSAGE_TOO_LARGE. The second was appended, so the parts of the first never were.

**Cause.** That error did not refuse successors, and the partition accepts any first sequence of a producer that precedes the topic.

**Fix.** The rule of delivered-record-lost.md covers every error on one connection. For several connections, see
producer-id-collision.md.

**Cost.** None beyond those.

**Test.** `TestSuccessorOfAFailedSequenceIsRefused` has this case, and fails without the fix. The tester's reproduction held in 3 of 3 runs.

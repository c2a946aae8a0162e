# A change of a node waited for a status

**Found by.** A dense load on one overloaded machine.

**Symptom.** Ten nodes had 50,000 partitions, 2,000 topics and 100,000 to 120,000 connections, and got about a third of a core each. In two runs, `node drain --wait`
failed after 120 s, and no node had logged its request. In a third run the request came after about 25 s.

**Cause.** The client resolves the name from the cluster's status, so that a retry cannot act on a later incarnation. A status polls every replica and computes a plan,
on the queue of the controller's own plans. Which step exceeded the timeout was not traced.

**Fix.** A status can be limited to the incarnations of one name, which the controller leader calls directly. A wait asks for a whole status, for its blockers, only after
200 µs per group without progress. The preview that follows the start of a drain is dropped after 5 s.

**Test.** `TestNodeChangesNeedNoWholeStatus`, `TestStatusOfOneNodeConfirmsOnlyThatNode`.

# A change of a node waits for a status (open)

**Found by.** A dense load on one overloaded machine.

**Symptom.** Ten nodes had 50,000 partitions, 2,000 topics and 100,000 to 120,000 connections, and got about a third of a core each. In two runs, `node drain --wait`
failed after 120 s, and no node had logged its request. A join took 60 s. In a third run the request came after about 25 s, and the drain had moved 3,200 of 15,000 replicas 140 s later.

**Cause.** The client resolves the name from the cluster's status, so that a retry cannot act on a later incarnation. A status polls every replica and computes a plan,
on the queue of the controller's own plans. The core loop of the controller leader was busy all the time. Which step exceeded the timeout was not traced.

**Possible fix.** Resolve the name from a confirmed view and the controller's liveness. `POST /v1/nodes/drain` already needs only the view.

**Test.** None. Simulated tasks take no CPU time.

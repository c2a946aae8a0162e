# The stop check counted a node that was exiting

**Found by.** An independent tester (a model), in the area of open leads.

**Symptom.** After SIGTERM to one of three nodes, the maintenance of a second was granted.

**Cause.** An exiting node still answers.

**Fix.** The node says in its answer that it is departing. For earlier releases the controller uses the announcement that it has received.

**Cost.** None.

**Test.** `TestStopCheckDoesNotCountAnExitingNode` failed without the fix on all three seeds.
The tester's reproduction cannot set up, because the exiting node disconnects its consumer. A copy whose consumer reconnects held in 3 of 3 runs.

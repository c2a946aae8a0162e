# A running copy and its original split their peers

**Found by.** Simulator seed 38003453 at 7af0ba8b, 1 of 4,050 new seeds. It failed the `convergence` check.

**Symptom.** A copy of a node started while its original was down, and the original returned. 60 s after the faults ended, neither process was refused.
Each had some of the peers. One partition had no leader, so two removals did not finish.

**Cause.** The copy had stored its rank, and its lineage was not committed yet. It must then yield 25 s after its last request for that commit. But the original had become
the controller leader. The copy heard the leader's heartbeats through a peer, and after each one sent the request to the leader's node, which is itself. It failed at once, and restarted the 25 s.

**Fix.** A request that is known to have had no effect leaves the deadline as it was. With that change on 7af0ba8b, the copy of that seed is refused 25 s after its start, and the seed passes.

**Test.** `TestCopyWithARankYieldsToAnOriginalThatLeadsTheController`. Without the fix, both processes still run after two minutes.

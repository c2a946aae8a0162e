# A drain beside a down voter left groups without a leader

**Found by.** An independent tester (a model), in the area of known bugs. `checks-after-the-speed-work.md` had it as simulator seed
11402109.

**Symptom.** One of three voters was down and a second was drained. When the target rebooted, 12 to 25 of 100 partitions stayed joint and
leaderless.

**Cause.** The move replaced the live voter and kept the down one, so every new majority needed the target. A joint configuration cannot be
aborted.

**Fix.** One predicate, `raft.EndangersQuorum`: a move that keeps a down voter, and removes none, must result in voters that tolerate one
more failure. It covers replacements, shrinks, growth, refills and rebalancing. Placement opens no other move, replaces the down voter first
after 10 s, and aborts an open move after 30 s. The Raft leader enters no such joint configuration, which covers a voter that fails during
the copy.

The leader asks whether the cluster suspects the node, not whether its own link is down. Otherwise one faulty link would block a drain that
the controller considers safe. It does so only from cluster version 3, because an earlier controller would never abort the waiting move.
Aborting at once instead would discard all copies at each change of the controller leader, which starts without contact to any node.

Growth is judged by its final size. Judging each step kept a group of three from reaching five while one voter was down, so that
one step, through four voters, still needs its target.

**Cost.** With three replicas, a drain waits up to 10 s for a voter that is down, and for the whole of its maintenance. It then copies those
partitions twice. A voter that fails within the failure detection time before the joint entry is still not seen. Groups of five with one
voter down are unaffected.

**Test.** Without the fix, `TestDrainReplacesADownVoterBeforeTheLiveOne` and `TestRebalancingLeavesGroupsWithoutASpareVoterAlone` failed
with "would have 2 live voters of 3", and `TestCopyThatFinishesWhileAVoterIsDownEntersNoJointConfiguration` on all three seeds.

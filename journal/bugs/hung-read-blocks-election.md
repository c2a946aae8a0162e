# One hung read left other partitions without a leader

**Found by** an independent tester (a model) of the core. It came from [counting hung reads as a stall](stalled-segment-writes-undetected.md).

**Symptom.** A node with a hung segment read had the longest log of a running majority. The group had no leader while the read hung.

**Cause.** A node with any stall dropped its pre-votes, because it might be unable to store its vote. It also refused the candidates with shorter logs.

**Fix.** Once the group has had no leader for the hold time of requests and 2 s more, only a stalled WAL commit prevents the candidacy.
The node hands the leadership over when a follower has caught up.

**Rejected by reasoning.** Ignoring other stalls from the start: an idle WAL on a hung disk shows no stall, so that node would spoil the first election.

**Cost.** Such a node can spoil one later election.

**Test.** `TestNodeWithAHungReadWinsTheElectionThatNoOtherVoterCan`. Without the fix, no voter leads.

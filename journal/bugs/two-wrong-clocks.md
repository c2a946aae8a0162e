# Two clocks that were wrong in turn set the cluster time

**Found by** the simulator; [cluster-time.md](../cluster-time.md) had it.

**Symptom.** One clock was corrected while its reading was in transit to a new controller leader, and another then jumped. The two formed a majority.

**Cause.** A first reading counted as valid until its arrival.

**Fix.** A node takes a reading only after the previous one has arrived. So a clock counts from the arrival of its first reading to that of its last
but one, whether or not a jump was seen. [A case with three clocks](three-wrong-clocks.md) needed another fix.

**Cost.** Changing the leader's estimate can take one more round, as it does in `TestTimeOfFounderEndsWhenSecondNodeJoins`. Nodes that have the time
therefore repeat a report after 250 ms if the leader has no agreement.

**Test.** `TestFirstReadingsOfANewLeaderFormNoWrongMajority` agrees on a time 8 days ahead without the fix.

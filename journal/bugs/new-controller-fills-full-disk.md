# A new controller leader filled a nearly full disk

**Found by.** An independent tester (a model), in the area of the core.

**Symptom.** A restart of the controller leader moved 10 partitions onto a disk at 89%, and filled it to 99%.

**Cause.** A link made a node live before its first report, and an unknown capacity counted as unlimited.

**Fix.** A node gets no move before it has reported to this leader, unless it has just joined to replace another. A group of unknown size
gets no optional move.

**Cost.** After a change of the controller leader, moves wait for the first reports.

**Test.** `TestNewControllerLeaderMovesNothingToAFullDisk` failed without the fix on all three seeds.

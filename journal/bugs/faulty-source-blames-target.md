# A faulty source got healthy targets blamed

**Found by.** Code review (a model). `drain-waits-for-target-that-cannot-dial.md` had it as a cost.

**Symptom.** While a partition of one or two replicas left a delayed or disconnected node, `status` told the operator to check its healthy
targets. Their moves were aborted, and they got no other for 30 s.

**Cause.** The stall rule counted every move whose voters ran. Over a round trip of seconds, a move needs longer than the timeout to start its copy.

**Fix.** A move counts only if its quorum needs no voter that is delayed, has a stalled disk, or is cut off from all other voters. A move over
[a link that is down](unrelated-node-blocks-move.md) is aborted without blame.

**Cost.** A target that cannot dial is not noticed through a move that also has such a voter. A source fault that has no health state, such as
the unreadable file of a sole replica, still counts against the target. `move list` names its error.

**Test.** `TestDelayedSourceGetsNoTargetBlamed` failed without the fix for both sizes: the status had the warning.

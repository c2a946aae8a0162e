# Raft without per-group heartbeats

## Problem

A node holds up to 10,000 replicas, most of them idle, so a group cannot afford a periodic timer. In ordinary Raft the
heartbeat also repairs every lost message and every missed state change. Without it, each of those is a way for a group
to go idle in a bad state.

## Choices

The alternatives below were rejected by reasoning. Only the chosen designs were built.

**Decide from state, in one place.** If each input handler triggers its own follow-up work, one forgotten trigger stalls
a group forever. Here inputs only record facts, and `advanceLeader` derives commits, check-quorum, move steps and messages
from the current state at each output. One predicate, `isWaitingFor`, lists what a follower still has to report, and the
retry timer runs exactly while it holds. The price is a few quorum computations per output. A whole round trip of five
replicas costs about 3 µs, so they are not cached.

**Retransmit an empty append, not the entries.** A timeout cannot tell a lost message from a slow fsync. Resending the
window would send up to 8 MiB to a follower that is already overloaded. The empty append costs one more round trip after
a real loss.

**No probe state.** The usual design sends one message at a time after a rejection, partly to ignore the rejections of
the rest of the pipeline. A rewind counter that rejections echo does the same, lets the leader resume pipelining at once,
and stays correct when responses are reordered. A wrong guess wastes a window, so the fourth rewind without progress
pauses the session. With entries dropped for 10 s and a read round every millisecond, the leader sends them fewer than
25 times.

**The leader ends a recovery.** The follower could track its recovery index, but would have to invalidate it on every
term change, truncation and installation. The leader already knows the synced index and the commit index, so it sets
one flag, addressed to the follower's `BootID`. Any entry that is appended after the session began is newer than what
the follower forgot. After an election the term's first entry therefore serves all recovering followers.

## What failed

- **Split votes.** At first, granting a pre-vote only delayed the voter's own timer. In the partial partition scenario
  two replicas that were already pre-candidates both became candidates, and the election took two terms. Now the one
  with the shorter log or higher `ReplicaID` defers, and it takes one.
- **A learner can block a unanimous election** (found by reasoning, confirmed by mutation). A has an unreplicated joint
  configuration that promotes D. B wins the next term, and only D syncs B's no-op. All lose power. A needs D's vote, the
  others need A's, and D cannot campaign. A leader now sends nothing to a learner before it has committed in its term.
- **An idle leader can miss its own replacement** (found the same way). If all its followers are replaced meanwhile, it
  refuses the pre-votes of the new members forever. Adopting the term of any pre-vote would let a removed replica disturb
  the group. The term of the sender's last entry is safe to adopt, since a leader was elected in it.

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

## Details: Replication

The leader sends entries while it syncs them. A follower answers all appends of one loop iteration with one response,
which reports its whole state: accepted index, synced index, commit index and read round. Only a granted vote waits for
the disk before it is sent.

While a follower has something left to report, the leader repeats an empty append with backoff. If entries were lost,
the follower rejects it and the leader rewinds. The follower rejects only the first append of a pipeline, and repeats
that after 1 s, 2 s and then every 4 s, so the number of rejections does not depend on the append rate. After three rewinds
without progress, the session pauses with backoff.

The log is wholly in memory. A follower that needs compacted entries is told which replicas can supply a checkpoint. An
installation is ignored at or below the commit index. It keeps the later entries if the log has the checkpoint's entry,
and discards the log otherwise.

## Details: Idle groups

An idle group has no timer and sends nothing. These events wake it:

| Situation | What happens |
| --- | --- |
| The leader's link goes down | The voters start pre-votes, staggered in an order that differs between groups, so the leaders spread over the survivors. |
| The leader stepped down, but its node is up | The host's heartbeat digest, or a pre-vote from that replica, has the same effect. |
| A follower's link comes up | The leader starts a session and sends an append. |
| A follower suspects a healthy leader | Its pre-vote is refused, and the leader announces itself. |
| The leader loses the links to a quorum | It steps down at once. With the links up, it steps down after six unanswered retries (2.55 s), and at least two round trips. |
| Links to a quorum are reset with entries in flight, as if large packets are lost | A follower counts again once it accepts an entry. Without a quorum of those, the leader steps down and waits for `CandidacyDelay`. |
| A leader missed its own replacement | A pre-vote whose last entry has a later term deposes it. |

A voter that knows no leader always has a timer.

## Details: Limits

| `Limits` field | Default | Meaning |
| --- | --- | --- |
| `MaxMessageBytes` | 1 MiB | Entries per message. A larger entry travels alone. |
| `MaxInflightBytes` | 8 MiB | Sent entries that a follower has not synced. |
| `MaxLagBytes` | 4 MiB | Lag of a learner at promotion, and of a transfer's target. |
| `CommitDelay` | 20 ms | How long a commit index waits for an append to carry it. |
| `LazyCommitDelay` | 200 ms | Replaces that, and the first retry to a healthy follower, for a partition without a move on a node that applies 1,000 entries/s. |
| `Retry` | 50 ms to 1 s | Backoff of retransmissions, pauses and pre-votes. Pre-votes add up to 100% jitter. |
| `Election` | 200 ms to 4 s | Time for a candidate to win, plus up to 100% jitter and two round trips. |
| `ElectionStagger` | 25 ms | Time between the first pre-votes of consecutive voters, plus one round trip. |
| `CandidacyDelay` | 3 s | How long a leader that resigned, or whose entries reached no quorum, starts no election. Five round trips are added. |
| `StartupDelay` | 300 ms | How long a replica waits for a leader after it starts. |
| `TransferTimeout` | 500 ms | How long a transfer waits for its target, and then how long it refuses proposals. Twice the round trip to the target is added. |

The round trip of an election is that to the nearest majority, at most 10 s. From cluster version 3, it includes the time for which
the node's messages wait behind a large frame.

## Details: Tests and cost

    go test ./internal/core/raft                                          # scenarios and 80 simulated runs
    go test ./internal/core/raft -run 'Simulation$' -seed-count 10000     # a longer search
    go test ./internal/core/raft -run '^$' -bench Replication -cpu 1

The benchmark measures one round trip of a group of five: the work of all five replicas, with encoding and decoding,
one read round and the given number of 1 KiB entries. These are the ranges of four runs on one core of a busy AMD EPYC.

| Entries | Time | Allocations |
| --- | --- | --- |
| 0 | 2.1 to 2.5 µs | 0 |
| 1 | 2.6 to 3.2 µs | 0 |
| 16 | 5.3 to 9.2 µs | 0 |

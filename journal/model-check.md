# Model checking the consensus rules

The Raft core had passed its scenarios and 8,000 simulated runs. Random runs rarely line up several rollbacks under
one leader, so the recovery rule needed an exhaustive search. [docs/model.md](../docs/model.md) describes the result.

## The bug that it found

A quorum was a majority of unflagged voters, or all voters. The argument for the second form: only a minority has lost
state, so all voters include one that remembers. But the fault model limits old disks *at one time*, and a leader
collects acknowledgements *over time*. With five voters:

1. A leads term 2 and B follows it. C wins term 3 with D and E and commits x. A and B do not notice.
2. E restarts on an old disk. A appends e. B acknowledges it, and so does E, flagged.
3. E recovers in term 3, through a no-op on B, C and D. No disk is old now. A keeps both acknowledgements.
4. C and D restart on old disks and acknowledge e, flagged.
5. All five have acknowledged e, so A commits it at the index of x.

A read round in place of e returns a state without x. Elections were safe, because a vote request names the `BootID`
that each voter had when the candidacy began.

The trace needs three rollbacks. The search with two passed (373,315 states), and the one without a limit failed after
86,083. Both traces then failed against the Go code, as the scenarios `unanimous_commit_across_rollbacks` and
`unanimous_read_across_rollbacks`.

| Option | Verdict |
| --- | --- |
| Count old disks per term in the fault model | Rejected: an operator cannot see a deposed leader's term. |
| Expire acknowledgements | Rejected: safety would depend on a clock. |
| Count a flagged voter only from its recovery entry on | Chosen for commits. All flagged processes were running when that entry was appended, so their old disks coexisted. The leader appends that entry anyway. |
| Record the first read round of each session | Not needed. When all voters answer, they are about to recover. |
| Count no flagged voter in a read round | Chosen for reads. |

## Choosing the abstraction

Spin stores 20,000 to 100,000 states a second here, so CI can afford some ten million. Two old disks need five voters.
Channels between five replicas looked far beyond that budget and were not tried.

- A log is one number, a node in the tree of all entries.
- The network has no state. A session records the longest log that was sent, and any prefix can arrive at any time.
- A `BootID` is one bit, "still current". So restarts need no bound, which is how the bug was found. An unbounded search
  is even smaller than a counted one: 572,919 states against 843,361 for three rollbacks.
- No field holds a replica's number, so sorting the replicas gives a symmetry reduction, which spin lacks.

| Change | Configuration | Before | After |
| --- | --- | --- | --- |
| An old disk may hold any log, so the synced ones need no record | `one-old-disk` | 626,707 states | 409,431 |
| Votes for finished candidacies are merged | `one-old-disk` | 409,431 | 216,279 |
| Together: prune a lost last election, replace useless sessions at once, let the initial log stand for the empty one | `two-old-disks` | 572,919 | 194,140 |
| Only an outdated leader reads | the mutant of `reads-two-old-disks` | 1,893,337 | 188,734 |
| `-O1` without bounds checks, not `-O0` with them | `one-old-disk` | 20,000 states/s | 76,000 |

`-O2` gains another 13% and doubles the 2.5 s of compilation, so only the long sets use it. Mutants are selected at run
time, because one compilation for each would take longer than their searches.

## Moves among five voters

A replacement takes four entries, and that search never finished. Starting with the learner already recovered leaves two,
and three voters still cover the learner's part. With that start, `replace-of-five` has 9,487,095 states. With unlimited
rollbacks it is far larger, unlike the searches without a move.

These searches found no violation but are **not exhaustive**:

| Search | Stopped at | Reason |
| --- | --- | --- |
| `replace-of-five-any-rollbacks` | 19 million states; 50 million with hash compaction | 5 GB; time |
| `five-reboots-two-entries` | 16 million states | 4 GB |

## Wrong guesses

Several mutants and witnesses first failed to fail. Each showed a gap in the model or in its bounds.

| Expectation | What the search showed |
| --- | --- |
| Three voters with one old disk exercise the quorum of all voters. | The other two are a majority. It takes reboots, hence the configuration `reboots`. |
| The late vote exercises the session check. | It was also counted on time, so the election was already won. A late vote now replaces the timely one. |
| A reduction may drop a delivered `EndsRecovery`. | That hid its duplicate from the mutant without the recipient's `BootID`. |
| A replica must sync its recovery entry, or data is lost. | With three voters the commit alone suffices. The sync keeps an empty learner from being promoted. |
| The model had every rule of `advanceMove`. | It let a leader append the configuration that removes it. `ELECTABLE` failed, and that rule is now a mutant. |

## Review notes

- After an installation, a follower reports the checkpoint's index to the leader of its term, which may be deposed and
  hold another entry there. That leader has no quorum left. `four-terms` includes this report.
- A replica that loses state needs a new `BootID`. Resetting it inside a running process would be the mutant
  `RECIPIENT_BOOT_OF_APPEND`, which loses a committed entry.

# Model checking the consensus rules

The Raft core had passed its scenarios and 8,000 simulated runs. Random runs rarely line up several rollbacks under
one leader, so the recovery rule needed an exhaustive search. [The manual](../docs/testing.md#the-model) describes the result.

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

## Details: Configurations

Each search starts with a leader of term 1 and one committed entry. The bounds count further elections, won or not, and
further entries of all leaders, no-ops and configurations included. A restart is a crash or a reboot. A rollback is a
start on an old or empty disk. At any time, one of three voters or two of five have rolled back and not yet recovered.

| CI set | Voters | Faults and features | Elections | Entries | States |
| --- | --- | --- | --- | --- | --- |
| `two-old-disks` | 5 | unlimited rollbacks | 1 | 2 | 194,140 |
| `one-old-disk` | 3 | unlimited rollbacks | 2 | 3 | 139,969 |
| `reboots` | 3 | unlimited restarts and rollbacks | 1 | 3 | 214,859 |
| `replace` | 3 | one voter is replaced, or the move aborts | 1 | 5 | 257,664 |
| `replace-old-disk` | 3 | the same, and a rollback | 1 | 4 | 897,290 |
| `grow-from-one` | 1 | two additions, a restart | 1 | 8 | 93,660 |
| `rejoin` | 3 | a node is removed and added, a late response, a restart | 0 | 6 | 250,952 |
| `late-vote` | 3 | a late response, a restart | 3 | 0 | 27,587 |
| `late-acknowledgement` | 3 | a late response, unlimited rollbacks | 0 | 3 | 6,278 |
| `unsynced-writes` | 3 | a restart that loses writes | 2 | 2 | 224,778 |
| `four-terms` | 3 | checkpoint installation | 3 | 4 | 149,399 |
| `reads` | 3 | a read round, unlimited rollbacks | 1 | 2 | 2,996 |
| `reads-two-old-disks` | 5 | a read round, unlimited rollbacks | 1 | 2 | 170,765 |

| Large set | Voters | Faults and features | Elections | Entries | States |
| --- | --- | --- | --- | --- | --- |
| `five-voters` | 5 | unlimited rollbacks | 1 | 3 | 2,206,738 |
| `five-reboots` | 5 | unlimited restarts and rollbacks | 1 | 1 | 1,259,403 |
| `replace-two-rollbacks` | 3 | a replacement, two rollbacks | 1 | 4 | 4,224,390 |
| `replace-two-elections` | 3 | a replacement | 2 | 5 | 844,224 |
| `replace-leader` | 3 | the leader is replaced, unsynced writes, installation | 1 | 4 | 1,186,690 |
| `five-two-elections` | 5 | unlimited rollbacks | 2 | 2 | 7,195,349 |
| `replace-any-rollbacks` | 3 | a replacement by a learner that has already recovered, unlimited rollbacks | 1 | 3 | 10,165,366 |
| `replace-of-five` | 5 | such a replacement, two rollbacks | 1 | 2 | 9,487,095 |

The times are for a busy AMD EPYC. The `overnight` set raises these bounds. Only `shutdown-unsynced-writes` of that set has
been run to completion, so its memory limit is an estimate. The configurations named `any-4-*` check a
[rejected rule](reboot-rule.md).

## Details: Shutdown records

These have five voters, of which some reboot with a [shutdown record](../docs/consensus.md#shutdown-records). Except in the first,
two disks at a time are restored from the time of that shutdown, any number of times unless the row says otherwise.

| Configuration | Set | Shutdowns | Further faults and features | Elections | Entries | States |
| --- | --- | --- | --- | --- | --- | --- |
| `shutdown-without-faults` | CI | 5 | | 1 | 3 | 2,173 |
| `shutdown-restored` | CI | 2 | | 1 | 2 | 511,827 |
| `shutdown-all-five` | large | 5 | | 2 | 2 | 4,980,471 |
| `shutdown-at-any-time` | large | 2 | any voters shut down, at any time | 1 | 2 | 1,786,240 |
| `shutdown-later-backups` | large | 2 | backups during the recovery, two rollbacks | 1 | 2 | 1,910,113 |
| `shutdown-two-old-disks` | large | 2 | old disks without a record | 1 | 2 | 16,054,370 |
| `shutdown-replace` | large | 2 | a replacement by a learner that has already recovered | 1 | 2 | 13,532,305 |
| `shutdown-lost-writes` | large | 3 | unsynced writes, a restart that loses them | 1 | 1 | 7,979,599 |
| `shutdown-unsynced-writes` | overnight | 2 | unsynced writes | 1 | 2 | 34,232,628 |

## Details: Copies

A copied voter has two processes, and counts as an old disk throughout. A leader's link alternates between them at any time, and neither
is ever refused, so these searches check the consensus rules alone.

| Configuration | Set | Voters | Copies | Further faults and features | Elections | Entries | States |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `copy` | CI | 3 | 1 | checkpoint installation | 1 | 3 | 224,245 |
| `copy-of-leader` | CI | 3 | 1 | a read round | 2 | 2 | 86,222 |
| `copy-two-elections` | large | 3 | 1 | checkpoint installation | 2 | 3 | 2,776,342 |
| `copy-restarts` | large | 3 | 1 | a restart, a rollback | 1 | 2 | 1,593,113 |
| `copy-unsynced-writes` | large | 3 | 1 | a restart that loses writes | 1 | 2 | 1,970,239 |
| `copy-replace` | large | 3 | 1 | a replacement by a learner that has already recovered | 1 | 3 | 2,604,439 |
| `copy-shutdown` | large | 5 | 1 | three shutdown records, the copied voter's included | 1 | 2 | 4,546,063 |
| `two-copies` | large | 5 | 2 | | 1 | 1 | 374,413 |

## Details: Drills

Every node has a copy at another address. Both sides restart any number of times, commit lineages, and store their views after any delay.
Once the drill has recovered, it also dials the originals.

| Configuration | Set | Nodes | Reboots | The originals dial the drill | States |
| --- | --- | --- | --- | --- | --- |
| `drill` | CI | 2 | 1 | no | 62,276 |
| `drill-is-dialed` | CI | 2 | 0 | yes | 1,350 |
| `drill-two-reboots` | large | 2 | 2 | no | 2,782,774 |
| `drill-three-nodes` | large | 3 | 0 | yes | 183,797 |

`drill-dialed-after-reboot` shows the limit: a rebooted original whose `--join` leads to the drill becomes a node of the drill.

## Details: Mutants and witnesses

A mutant removes a rule, and the search must then violate a named property. A witness is an event that a search must
reach, such as an election by flagged voters only, a commit that counts a forgotten acknowledgement, or a move that a
later leader completes. The CI set has a mutant for 47 of the 48 rules in `model/names.pml`, and reaches all 20 witnesses.
The large set has the last mutant.

| Removed rule | Violated property |
| --- | --- |
| The flag: on an old disk, in elections, in commits | `ONE_COMMITTED_LOG` |
| The flag on an empty disk; the recipient's `BootID` in a vote request | `LEADER_COMPLETENESS` |
| The recovery entry is new; it is committed; a flagged voter counts only from it on | `ONE_COMMITTED_LOG` |
| The recovery entry is synced; the recipient's `ReplicaID` | `EMPTY_IS_RECOVERING` |
| The recipient's `BootID` in an append | `ONE_COMMITTED_LOG` |
| The `SessionID`; the recipient's `BootID` in a response; the `BootID` in a stored vote | `ONE_LEADER_PER_TERM` |
| The `SessionID` together with the sender's `ReplicaID` or `BootID`. Within a term, either suffices. | `ACCURATE_PROGRESS` |
| Either half of a joint quorum; one uncommitted configuration at a time | `ONE_COMMITTED_LOG` |
| No commit before an uncommitted configuration | `COMMITTED_ON_MAJORITY` |
| The quorum of all voters; learners wait for the term's first commit; a leader never removes itself | `ELECTABLE` |
| The sync before a vote; before leading | `ONE_LEADER_PER_TERM` |
| The sync before an acknowledgement; votes compare logs; commits start in the leader's term; an installation keeps later entries | `ONE_COMMITTED_LOG` |
| The read round; the flag in it; its need for an unflagged majority | `LINEARIZABLE_READ` |
| A superseded lineage counts as flagged; it sets its own flag; it keeps the flag when a late message ends its recovery | `LEADER_COMPLETENESS` |
| A recovery entry names only a flagged process; no earlier session can clear a flag that was reported; a flag is synced before that | `LEADER_COMPLETENESS` |
| A copy distrusts the stored addresses; also after a restart; a hello names its history; a superseded peer is refused; so is an outdated acceptor at another address | `HISTORIES_ARE_SEPARATE` |
| Only a peer of the same history can refuse a node for good | `ORIGINAL_IS_NEVER_REFUSED` |

## Details: Abstractions

- A request can be lost, duplicated, or delayed past the end of its sender's leadership and process.
- A response of the current session counts when it is sent, which covers any delay. In the configurations with a late
  response, one response also outlives its session and passes through the identity check.
- A voter can start an election at any time. That covers timers, pre-vote, check-quorum and leader transfer.
- Without shutdowns or copies, any new entry can end a recovery, which allows more than the code does.
- A removed replica keeps running.
- Logs are paths in one tree of entries, so log matching is assumed.

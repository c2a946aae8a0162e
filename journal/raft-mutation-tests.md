# Do the Raft tests detect a missing rule?

The Raft core passed its scenarios and its first 8,000 simulated runs without a safety violation. That says little
unless the tests fail when a rule is removed. Each mutation below was compiled in with `go test -overlay` and run
against the scenarios, the unit tests and simulation seeds 1 to 100.

## The identity check

`rejoin_with_delayed_acknowledgements` removes node C and adds it again in one term, while its responses take 2 to 5
seconds. With `checkIdentity` bypassed and progress looked up by node, the leader takes the old replica's match index
and cleared flag for the new one's, and **promotes an empty, recovering replica to voter**. With the check bypassed alone,
the test also fails, but the lookup by `ReplicaID` still ignores those responses. Both mutations keep the check for vote
responses, whose handler relies on it to find the ballot.

"Field test" is `TestOneStaleIdentityDropsMessageBeforeItsTermApplies`, which changes one field of a real message.

| Removed | Rejoin scenario | Other scenarios | Field test | Failing seeds |
| --- | --- | --- | --- | --- |
| The check | fails | 7 | fails | 3 |
| The check, with progress by node | fails | 7 | fails | 3 |
| Recipient `ReplicaID` | fails | none | fails | 0 |
| Sender `ReplicaID` (progress by node) | passes | none | fails | 0 |
| Sender `ReplicaID` and `SessionID` | fails | `response_from_earlier_session` | fails | 0 |
| `SessionID` of a response | passes | `response_from_earlier_session` | fails | 0 |
| `SessionID` of an append | passes | none | fails | 0 |
| Recipient `BootID` | passes | 6; in `append_to_earlier_boot` an old disk clears its flag | fails | 0 |
| Sender `BootID` | passes | none | fails | 0 |

A new `ReplicaID` always comes with a new session, so either comparison alone stops a late response. The first version
of the rejoin scenario also passed without the recipient comparison, because the new replica had already seen a newer
session. The scenario now has a second cycle in which the late messages arrive first.

## Other rules

| Mutation | Detected by | Failing seeds |
| --- | --- | --- |
| Quorums ignore the recovering flag | `forgotten_acknowledgement`, `two_old_disks` and 4 more | 9 |
| Recovery uses an entry from before the session | nearly every test | 94 |
| Recovery does not wait for the commit | `forgotten_vote`, `power_loss` | 89 |
| A vote is stored without its `BootID` | `TestVoteIsNotRepeatedForLaterBootOfCandidate` | 0 |
| Entries commit before an uncommitted configuration | `commit_during_configuration_change` | 5 |
| Entries of earlier terms commit by counting | `entry_of_earlier_term` * | 0 |
| A read joins the running round | `read_after_leader_change` | 9 |
| An installation always discards the log | `late_install` | 1 |
| A write counts for entries that replaced its own | `write_acknowledged_after_truncation` * | 0 |
| Learners get entries before the term's first commit | `power_loss_with_learner` | 0 |
| The last term of a pre-vote is ignored | `deposed_idle_leader` * | 0 |
| A lost commit index is not retransmitted | `lost_commit_index` * | 0 |
| A leader does not announce itself after a pre-vote | `false_suspicion` | 2 |

\* Added or corrected after the first pass. The truncation mutant had survived every test, and the other three had only
changed the output of unrelated scenarios.

## Conclusion

A hundred seeds detect 9 of the 22 mutants. Narrow races need a scripted scenario, so every rule gets one or a unit
test, and the simulation searches for races that nobody has thought of.

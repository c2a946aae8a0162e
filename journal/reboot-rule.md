# Recovering from an orderly reboot with four of five voters

A reboot deletes the marker, so every replica starts flagged, and its group needs all voters. If one machine never
returns, its groups wait for `recover trust-disk`. The goal is a rule that lets four of five recover by themselves after
an orderly reboot, and still loses nothing to two old disks.

**Result.** Revocable shutdown records, first called seals, pass the model check and the simulator, and are the default.
They work only if a node knows, when it stops, that the machine is going down.

## Two impossibility arguments

**A node that cannot tell a reboot from a process restart.** No rule then has all of these properties:

1. After an orderly process restart, three of five voters commit.
2. After an orderly reboot, four of five voters commit.
3. Two old disks lose nothing.

Stop A to E in order, and back up A and B. Restart the processes of A, B and E, which commit e by (1). Stop them, restore
A and B, reboot, and start A, B, C and D. Their disks are exactly those of the run in which all five rebooted at the
first stop. So they commit by (2), without e, against (3). Vouching cannot help, because C and D never ran.

So the stop before a reboot must differ from other stops, and must give up (1).

**Three voters.** Suppose that two of three may recover. After the reboot A and C commit e. Restore A and start A and
B. Their disks are those of the run in which C never returned, so one old disk loses e. The same argument rules out three
of five.

## The rule

[docs/consensus.md](../docs/consensus.md#shutdown-records) states it: a shutdown record, its revocation by a recovery entry,
the exemption of the recovering process, and a quorum of all voters but one.

A record becomes false only when its replica recovers. That commits an entry which names the replica on at least three of
the other four. At most one of those is absent and one has the second old disk, so any four voters include one that has
the entry. It votes only for a log that has it too. Votes already compare logs, so no vouching message is needed. What a
replica forgets of its time as a flagged one is harmless: it counted only in quorums of four, and two of those share
three voters.

## Candidates in the model

`model/shutdown.pml` has the rule. `model/run trace CONFIGURATION LEADER_COMPLETENESS [RULE]` prints a trace.

| Candidate | Check | Trace |
| --- | --- | --- |
| Any four of five | `any-4-two-old-disks` | e commits on A, B and E. A and B are restored, and win with C and D. |
| Write a record at every SIGTERM, and keep the marker | `shutdown-restored`, `SHUTDOWN_DELETES_MARKER` | That of the first impossibility argument. |
| Four of five with records that nothing revokes | `shutdown-restored`, `SHUTDOWN_REVOCATION` | A and B are backed up with their records, and recover. The rest is as in the first row. |
| A valid record counts as unflagged | `shutdown-restored`, `SHUTDOWN_NEEDS_ALL_BUT_ONE` | A, with a record, commits e with C and E, is restored, and wins with B and D. |
| The rule for three voters | `shutdown-three-voters` | A votes for C and then B, is restored, and commits with C. |
| The rule without the exemption | `shutdown-without-faults`, `SHUTDOWN_EXEMPTION` | Violates `ELECTABLE_WITHOUT_ONE`: the recovery entry revokes the records that the next election needs. |

[The model check](model-check.md#details-shutdown-records) lists the exhaustive searches in which the complete rule holds. Searches
with four voters passed too, but they prove little. Three of four are safe with one old disk even without revocation, and a
mutant that survived there showed it. `shutdown-all-five` is too short for a commit after a revocation.

## Implementation

| Question | Option | Verdict |
| --- | --- | --- |
| How does a node learn of a shutdown? | A command that a second systemd unit runs | The first plan. Whoever does not install the unit finds out during an outage. |
| | Every SIGTERM | A deploy would need four of five. |
| | **Ask `systemctl is-system-running`, or get SIGUSR1** | Chosen: no setup under systemd. It was tested against a script in place of `systemctl`, not in a real shutdown. |
| Where is the record stored? | At the end of the WAL | It needs a write after the loop has stopped. |
| | **The marker moves into the data directory** | Chosen. The existing proof then also rejects an old WAL beside a new file, and the reverse. |
| Which entry ends a recovery? | One that follows the first response | It adds a round trip and an fsync to every new group and every reboot. |
| | **The term's first entry too, for flagged voters** | Chosen. Only two of the 44 scenarios changed, each by one entry. |
| How is a recovery encoded? | CBOR integers | Smaller, but it grows with the index and the term. |
| | **32 fixed bytes** | Chosen. The controller's replica metadata is 232 bytes, about 170 more than before, whatever its history. |

`recover trust-disk` clears the flag but keeps the record until a leader has revoked it. That revocation commits on only
three voters. Until it reaches a fourth, two of the three can be restored and win with the two missing ones. Those four disks
equal the ones of a run in which the third never returned, so no rule can prevent it. The guarantees exclude that case.

The operator is still needed after a power loss, for groups of three, with two voters missing, and with two invalid records
among the four. A restart between a replica's recovery entry and the end of its recovery invalidates its record. So does a
shutdown just before such an entry arrives.

## The simulator

It shuts machines down in order, with or without a reboot, and restores backups from those moments. Its election check does
not read the recovery table. It accepts a record only if that covers every committed entry that the replica acknowledged
while unflagged. So it fails before an entry is lost, and also in groups of four, where none would be.

Seeds 1 to 20,000 passed. They had 17,074 shutdowns of all nodes, 14,192 restored records and 51,393 elections that needed
the new quorum.

After a merge with the new join rules, six seeds reported that a member had exited as retired. In the one that I traced, the
restored disk really was that of a retired node whose token had joined again. The simulator had apparently failed to read the
identity in a backup of a stopped machine. All six pass with it reading the synced bytes, and so did 14,000 seeds of the merged code.

Each mutation ran on seeds 1 to 100, and against the scenarios and the storage tests.

| Mutation | Simulator check | Seeds of 100 | Also caught by |
| --- | --- | --- | --- |
| No revocation | `membership` | 7 | `shutdown_record_revoked` |
| An exemption covers any process | `membership` | 7 | `shutdown_exemption_after_rollback` |
| A checkpoint's recoveries are not loaded | `membership` | 2 | `shutdown_record_revoked_in_checkpoint` |
| A majority of valid records suffices | `membership` | 42 | `shutdown_without_one_voter` |
| Two of three voters suffice | `membership` | 25 | `shutdown_three_voters` |
| No record is needed | `membership` | 56 | Several older scenarios |
| The `shutdown` file counts for any WAL | `membership` | 4 | `TestOldWALGainsNoShutdownRecord` |
| The marker stays | `membership` | 1 | `TestShutdownRecordNeverCoexistsWithTheMarker` |
| No exemption | `shutdown` | 35 | `shutdown_leader_change` |
| No quorum of all but one | `shutdown` | 40 | `shutdown_without_one_voter` |
| `trust-disk` drops the record | not simulated | | `shutdown_trust_disk` |

The mutation of the `shutdown` file first survived 100 seeds, because the reboot of all nodes restored only backups that
were taken at a shutdown. It now restores those of running nodes too.

## Any four of five as a setting

This fallback was not built. It also covers power loss and needs no record, but tolerates only one old disk. With one, it holds for unlimited reboots
and rollbacks and one entry (`any-4-one-old-disk`, 507,758 states). It also holds for one reboot, unlimited rollbacks
and two entries (`any-4-two-entries`, 271,370 states), but only if flagged voters count from their recovery entries on.
With two old disks it loses a committed entry in ten steps.

## Details: Shutdown records

When its machine [shuts down in order](../docs/deployment.md#reboots), an unflagged replica becomes flagged and records the position of
its last entry. The record says that the disk has everything that the replica did while unflagged. It stays until the
recovery ends, and the replica reports it in its messages.

A backup can bring back a record that is no longer true. So a record is valid for a candidate or leader only if its log has
no later recovery entry for that replica. One process is exempt: the one whose valid record the entry itself accepted. A
checkpoint keeps the last recovery of each member, in 42 bytes.

A replica that restarts between its recovery entry and the end of its recovery has no valid record. A group of five still
recovers with four voters if that happens to one of them.

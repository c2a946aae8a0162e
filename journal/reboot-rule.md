# Recovering from an orderly reboot with four of five voters

A reboot deletes the marker, so every replica starts flagged, and its group needs all voters. If one machine never
returns, its groups wait for `recover trust-disk`. The goal is a rule that lets four of five recover by themselves after
an orderly reboot, and still loses nothing to two old disks.

**Result.** One rule passes the model check: revocable seals. It works only if a node knows, when it stops, that the
machine is going down. It is not implemented, and the simulator has not run it.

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

- **Seal.** When the machine shuts down, the node checks its marker, deletes it, and then writes a seal. Each unflagged
  replica becomes flagged and records the position of its last entry. The seal says: "this disk holds everything that
  this replica did while unflagged". It stays until the recovery ends.
- **Revocation.** A recovery entry names its replicas. A seal is *valid* for a candidate or leader unless the last
  entry of its log that names the replica is after the seal's position, by term and then index.
- **Exemption.** That entry does not revoke the seal if it names the replica's current `BootID` and says that the seal
  was valid. Otherwise a leader change during the recovery would block the group.
- **Quorum.** In a half of at least four voters, all but one are a quorum if a majority of the half has answered
  unflagged or with a valid seal. As with all voters, this counts for commits only from the recovery entries on, and
  never for reads.

A seal becomes false only when its replica recovers. That commits an entry which names the replica on at least three of
the other four. At most one of those is absent and one has the second old disk, so any four voters include one that has
the entry. It votes only for a log that has it too. Votes already compare logs, so no vouching message is needed. What a
sealed replica forgets of its time as a flagged one is harmless: it counted only in quorums of four, and two of those
share three voters.

## Candidates in the model

`model/shutdown.pml` has the rule. `model/run trace CONFIGURATION LEADER_COMPLETENESS [RULE]` prints a trace.

| Candidate | Check | Trace |
| --- | --- | --- |
| Any four of five | `any-4-two-old-disks` | e commits on A, B and E. A and B are restored, and win with C and D. |
| Seal at every SIGTERM, and keep the marker | `shutdown-restored`, `SHUTDOWN_DELETES_MARKER` | That of the first impossibility argument. |
| Four of five with seals that nothing revokes | `shutdown-restored`, `SHUTDOWN_REVOCATION` | A and B are backed up while sealed, and recover. The rest is as in the first row. |
| A valid seal counts as unflagged | `shutdown-restored`, `SHUTDOWN_NEEDS_ALL_BUT_ONE` | A, sealed, commits e with C and E, is restored, and wins with B and D. |
| The rule for three voters | `shutdown-three-voters` | A votes for C and then B, is restored, and commits with C. |
| The rule without the exemption | `shutdown-without-faults`, `SHUTDOWN_EXEMPTION` | Violates `ELECTABLE_WITHOUT_ONE`: the recovery entry revokes the seals that the next election needs. |

The complete rule holds in these exhaustive searches. Each has five voters, and each but the first has two old disks.

| Configuration | Seals | Old disks | Elections, entries | States |
| --- | --- | --- | --- | --- |
| `shutdown-without-faults` | all five | none | 1, 3 | 4,910 |
| `shutdown-restored` | two followers | sealed, any number of times | 1, 2 | 457,380 |
| `shutdown-two-old-disks` | two followers | sealed or not, any number of times | 1, 2 | 14,978,436 |
| `shutdown-at-any-time` | any two, at any time | sealed, any number of times | 1, 2 | 1,646,524 |
| `shutdown-later-backups` | two followers | also copied during the recovery; twice | 1, 2 | 1,712,607 |
| `shutdown-all-five` | all five | sealed, any number of times | 2, 2 | 857,808 |

In the first, any four voters can elect a leader in every state, and four recover while the fifth receives nothing. The
last is too short for a commit after a revocation. With a third entry, it was stopped after eight minutes without a result.

Not checked: seals with moves or with unsynced writes. Searches with four voters passed, but they prove little. Three of
four are safe with one old disk even without revocation, and a mutant that survived there showed it.

## Implementation plan

1. **`churnlog seal --data-dir --runtime-dir`** runs while the node is stopped. It locks the directory and verifies the
   marker, and does nothing if that fails. It deletes the marker, syncs the runtime directory, and then appends and syncs
   a seal record in the WAL. A systemd unit that is ordered before the node's runs it as `ExecStop`, so it runs at
   shutdown and not at a restart of the service. A wrong call costs availability only.
2. **`storage.Open`.** If the WAL ends with a seal record, it sets `HardState.Seal` to the last position of each
   unflagged replica, in the write that sets the flag. A flagged replica keeps the seal that it has. Damage clears it.
   The WAL and checkpoint format versions increase.
3. **Messages.** Responses carry `Seal`, and `endRecovery` clears it. The peer protocol version increases.
4. **`EntryRecovery`** lists (`ReplicaID`, `BootID`, `IsSealValid`). `appendRecoveryEntry` appends one for the flagged
   followers that have none in their session, and sets their `recoveryIndex`. No other entry may end a recovery. A flagged
   leader names itself in the first entry of its term.
5. **The recovery table** has the last such record of each member and its position. `entryLog` maintains it like the
   configurations: it reverts on truncation, is part of `Checkpoint`, and drops a member when the configuration does. It
   costs about 25 bytes for each member.
6. **`computeQuorumValue`** takes unflagged, sealed or flagged in place of `isRecovering`, and gains the third form. A
   ballot judges the seal against the candidate's log, and a session at its first response. `getMinUnanimousIndex` is
   unbounded while a flagged voter has no recovery entry.
7. **`TrustDisk`** clears the flag and keeps the seal, and a leader names any replica that reports one. Otherwise a
   backup of that seal would stay valid.
8. **Tests.** Each trace above becomes a scenario. The simulator seals before reboots and takes backups while sealed.
   Run the model with five voters, seals and a move before the rule becomes the default.

The operator is still needed after a power loss, for groups of three, with two voters missing, and with two invalid seals
among the four. A restart between a replica's recovery entry and the end of its recovery invalidates its seal. So does a
shutdown just before such an entry arrives.

## Any four of five as a setting

It also covers power loss and needs no seal, but tolerates only one old disk. With one, it holds for unlimited reboots
and rollbacks and one entry (`any-4-one-old-disk`, 507,758 states). It also holds for one reboot, unlimited rollbacks
and two entries (`any-4-two-entries`, 271,370 states), but only if flagged voters count from their recovery entries on.
With two old disks it loses a committed entry in ten steps.

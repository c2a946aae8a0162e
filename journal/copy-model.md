# Model checking copied data directories

The lineage rules let two processes answer as one voter, which the model could not express. [The model check](model-check.md#details-copies) has the bounds.

| Encoding | Verdict |
| --- | --- |
| Swap a second set of variables in and out of a replica | Not built. The reductions discard the messages of any process but the current one, and late messages were the main worry. |
| A separate, smaller Raft model | Not built. It would repeat the rules, and lack moves, reads and shutdown records. |
| A replica slot of its own, whose answers count for the copied voter | Chosen. The 15 earlier exhaustive searches of the CI set kept their exact state counts. |

## The bug that it found

The first search held, with 193,668 states, and so did a review by reasoning. With checkpoint installation and two elections, the search
failed after 479,867 states. C1 is the original and C2 its copy:

1. Entry 2 names C2 and commits. The message that ends the recovery of C2 is delayed.
2. The leader's link returns to C1, which sets its flag. Entry 3 names it and commits, and C1 clears its flag.
3. C2 installs a checkpoint at entry 3. It is still flagged, so the rule that flags a superseded replica does nothing.
4. The delayed message clears the flag of C2. It now counts its own vote and wins with B, while the leader commits with C1.

The Go code had the same gap. The end of a recovery now checks the replica's own recovery table, and the mutant
`RECOVERY_END_CHECKS_LINEAGE` keeps the trace.

## Wrong guesses

- The mutant `RECOVERY_ENTRY_NEEDS_FLAG` first held. A reduction erased the pending recovery entry of an unflagged replica, which assumed the rule.
- With unsynced writes, the search failed after 5.2 million states: the original reported its flag, lost it in a crash, and was then named.
  The Go code already synced the flag first. The model had omitted that rule, which is now the mutant `SYNC_BEFORE_REPORTING_FLAG`.
- The preference for a process that has not moved seemed necessary to protect the originals from a drill. Its mutant holds: an original
  never probes a copy of the drill.
- `drill.pml` first let a rebooted original dial the recovered drill, and failed after 5,940 states. To the drill, that node is a backup
  that is restored on a new machine, which must work without an operator. No rule can tell the two apart, so it is a documented limit, and `fork` removes it.
- A drill of three nodes with one reboot exceeded 1.8 GB at 9.3 million states, and two copies among five voters with two entries
  exceeded 3 GB at 9.5 million. Neither had found a violation.

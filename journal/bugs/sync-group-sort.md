# A SyncGroup blocked each coordinator's loop

Found by an independent tester (a model) of overload and security. An assignment of 7.5 MB stopped two nodes for 26 to 74 s each.

**Cause.** Comparing two assignments sorted one element per partition by topic names of 32,000 bytes.

**Fix.** The comparison adds up a hash per partition, within limits on names and elements. My first version only treated an
oversized assignment as different, which answered REBALANCE_IN_PROGRESS. It now gets GROUP_MAX_SIZE_REACHED before it is proposed.

**Cost.** A collision of 64 bits would omit one rebalance.

**Tests.** `TestAssignmentsAreComparedWithoutExpansion` fails without the fix. `TestAssignmentOfAnOversizedTopicNameIsRefused`
covers the refusal. The tester's reproduction held in 3 of 3 runs, with pauses below 0.1 s.

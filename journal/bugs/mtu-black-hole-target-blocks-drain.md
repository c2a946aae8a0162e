# A target that received no large packets blocked a drain

**Found by** an independent tester (a model) of the core. Moves stayed `queued` without a copied byte, 3 of 3 drains timed out, and `status` named no node. One run with an inbound link of 50 kB/s also left a move `queued`.

**Cause.** Any transfer of the target that had a gap and no repeated failure counted as progress of its moves. That included the catch-ups of its other replicas, and transfers that only waited behind failing ones.

**Fix.** Only the copy of a move counts, and only if consecutive reports show that bytes have arrived. The stall timeout grows by the longest pause that `transfer-rate` can cause. That alone failed `TestTargetsOfADrainShareTheMinimumRateUnlessAGroupIsAtRisk`, whose nodes have a limit of their own, so from cluster version 3 a transfer also reports such a pause in a new optional field.

**Cost.** Moves that wait for 30 s behind other catch-ups of their target are aborted too.

**The node stayed `healthy`**, so its own replicas were not rebuilt. It is now `disconnected` once its copies have had only timeouts for 15 s, from two or more nodes. In the test,
that takes 35 s from the fault, and the drain then took 8 s. One run of five real nodes named it after 36 s. Padded heartbeats would be quicker, but were rejected by reasoning: a wrong MTU on all links would end even `status`.

**Test.** `TestTargetThatReceivesNoLargeFramesBlocksNoDrain` fails without the fix, because the drain does not finish. The drain of the tester's reproduction took 149 s without the fix and 32 s with it, in one run each. `TestPauseOfTheTransferRateIsNotAStall` covers the longer timeout. A simulated link of 50 kB/s made the node `delayed` on 4 of 4 seeds, so that variant has no test.

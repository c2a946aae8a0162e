# A repeated `recover apply` waited for the node that it had declared lost

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A cluster was restored without one copy, recovered, and then lost power. The controller elected no leader, `recover plan` omitted it,
and `recover apply` timed out. Only `recover trust-disk` ended the outage.

**Causes.**
1. A rebooted controller group of at most three voters waits for each `--join` address that no member has vacated. A fork erased the members' addresses without recording them as vacated.
2. The plan omitted a controller group that has the votes for an election but waits for silent peers. That also happened without a fork, beside a lost node that is no voter.

**Fix.** A fork records the addresses that its members leave. The plan has `trust_disk` for a waiting controller group. It lists the awaited members
as lost, like missing voters, so the operator must accept their loss.

**Cost.** Such a recovery gives up every absent member that could have become a voter. `recover trust-disk` still gives up none.

**Tests.** `TestRebootedForkDoesNotWaitForTheJoinAddressOfALostCopy` elects no controller without the fix.
`TestRecoveryTrustsAControllerGroupThatWaitsForASilentJoinAddress` and `TestRecoveryListsTheMemberForWhichTheControllerGroupWaits` get an empty plan.

# Refused creations starved an alteration from a distant node

**Found by** an independent tester (a model), in the first fix of [an abandoned creation](abandoned-creation-undoes-deletion.md).

**Symptom.** While clients repeated CreateTopics for an existing topic, every alteration of it through a node at 150 ms failed.

**Cause.** Both had the same scope, so each refusal revoked the alteration's ticket.

**Fix.** They have separate scopes again. Since a refused creation [must revoke a deletion](abandoned-change-follows-refused-one.md),
[priority](repeated-requests-starve-distant-change.md) protects the alteration instead.

**Cost.** None.

**Test.** `TestRefusedCreationsDoNotStarveADistantAlteration`. Without the fix, the alteration times out.

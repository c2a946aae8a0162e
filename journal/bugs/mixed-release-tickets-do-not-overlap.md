# During an upgrade, tickets for one topic did not revoke each other

**Found by** an independent tester (a model), in the first fix of [an abandoned creation](abandoned-creation-undoes-deletion.md).

**Symptom.** In a cluster mixed with c7eabd0, an abandoned retention limit undid its later removal, and deleted records, in 3 of 3 runs.

**Cause.** That fix changed the subject of an alteration's ticket from the topic's ID to its name. The subject is part of the peer protocol.

**Fix.** The subjects are those of c7eabd0 again.

**Cost.** None.

**Test.** `TestTopicScopesEqualThoseOfTheSecondRelease` pins them. It does not compile against the faulty version, which took a view.

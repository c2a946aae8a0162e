# A removed node accepted a deleted user

**Found by** an independent tester (a model) of the recorded limits; the manual had it.

**Symptom.** A user logged in at a removed node after its deletion, and appended for 6.5 s.

**Cause.** The view of a retired node does not advance, while the node still forwards requests.

**Fix.** It asks a member for deletions every 100 ms, on a forwarding connection. A restarted retired node accepts no user. Refusing all forwarded
requests after any deletion would have disconnected the other users too.

**Cost.** Ten small calls per second during the exit, if users exist. A member of an earlier release cannot answer.

**Test.** `TestRemovedNodeLearnsOfDeletedUsers` finds the user without the fix. The tester's reproduction held in 3 of 3 runs.

# A secured node revealed its cluster ID

Found by two independent testers (models) of the open leads. A request without credentials and with a wrong `Churnlog-Cluster-Id`
got the actual ID.

**Cause.** That check precedes the login, and its message named both IDs.

**Fix.** A secured node omits the IDs. The check stays first, because a client needs the retryable `wrong_cluster` from a cluster
that does not know its user. One tester's variant expects 401 instead, which it still does not get.

**Test.** `TestClusterIDIsNotRevealedWithoutALogin`, which was not run without the fix. The reproduction that looks for the ID
held in 3 of 3 runs.

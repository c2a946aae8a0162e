# No alert fires for a secured node that cannot join

**Found by.** An independent tester (a model).

**Symptom.** On a secured cluster, `ChurnlogNodeNotReady` did not fire for a node that cannot join.

**Cause.** A node without a view knows no user, so it refused `/metrics`. With a wrong secret, a scrape already fails in the TLS handshake.

**Fix.** A node without a view answers credentials that it cannot check with only `churnlog_node_ready 0`, which `/readyz` reveals too.
`ChurnlogTargetsNotMembers` covers the wrong secret, by counting targets and members.

**Cost.** To Prometheus, a wrong secret looks like a machine that is gone. The new warning therefore also fires for a target that stays
listed for 30 minutes after its removal.

**Test.** `TestNotReadyAlertFiresForASecuredNodeWithoutMetadata`, with a real node and Prometheus, fails without the fix. `alerts_test.yml` has the new rule.

# Admin changes lacked an audit record

Found by an independent tester (a model) of overload and security. Only 3 of 45 changes had a record when their client
disconnected early. Two later testers (models) showed that `init` and `upgrade finalize` never wrote one.

**Cause.** Each route logged for itself, and only after it had seen the commit.

**Fix.** Every request other than GET is logged before its handler runs. A change with a target logs that before its submission.
My first version logged the outcome on the event loop, which a blocked log must not stop.

**Cost.** Up to three records per change, and records for refused attempts.

**Test.** `TestEveryChangeIsAuthorizedAfterItsBodyAndAuditedBeforeItsWork` covers every changing route, and fails without the
first record. The three reproductions held in 3 of 3 runs each.

# A deleted admin created itself again

Found by an independent tester (a model) of overload and security. The user sent the header of `POST /v1/users` before its
deletion, and the body 25 s after it.

**Cause.** Credentials were checked only when the header arrived.

**Fix.** They are checked again after the body, before the submission and after the ticket. A revocation also cancels long
requests. The body is still read only after the login.

**Cost.** One goroutine per authenticated request.

**Test.** `TestEveryChangeIsAuthorizedAfterItsBodyAndAuditedBeforeItsWork` covers every changing route, and fails with the check
disabled. The tester's reproduction held in 3 of 3 runs.

# `recover` did not work through an empty node with a user's credentials

Found by an independent tester (a model). `recover plan --user` timed out with only the address of a replaced node.

**Cause.** The referral to a member followed the login, and an empty node knows no user.

**Fix.** The referral precedes the login.

**Cost.** A node that has not joined tells one member's admin address to a client without credentials.

**Test.** `TestEmptyNodeRefersAUserToAMember` times out with the old order. The tester's reproduction held in 3 of 3 runs.

# A static member's repeated join fenced its successor

Found by two independent testers (models), of consumer groups and of request histories. The successor got the fatal
FENCED_INSTANCE_ID.

**Cause.** A node repeats a waiting join, and each copy could admit the member as new. Three more repetitions were hidden in the
forwarding: at the end of a term, after a superseded generation and after an unknown outcome.

**Fix.** After any response, the repetition is no longer new. The first two hidden cases answer `ErrPending`, and a new static
member's unknown outcome reaches its client.

**Cost.** Such a member gets NOT_COORDINATOR if the shard's leader crashes during the first 2 s of its join.

**Tests.** `TestOnlyTheFirstAttemptOfAJoinIsNew` and `TestServiceNeverRepeatsTheAppliedJoinOfANewStaticMember` fail with the fix
disabled. Both testers' reproductions held in 3 of 3 runs.

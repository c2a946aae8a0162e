# `--log-level warn` discarded every audit record

**Found by.** An independent tester (a model), in the area of clients and security.

**Symptom.** With `--log-level warn` or `error`, a node committed admin changes and wrote no audit record.

**Cause.** Audit records have the level `info`. They were exempt from the rate limit and from drops, but not from the minimum level.

**Fix.** The handler of audit records ignores the minimum level.

**Cost.** Such a node writes more log lines.

**Failed attempts.** None.

**Test.** `TestLogLevelDiscardsNoAuditRecord` fails without the fix, with an empty output.

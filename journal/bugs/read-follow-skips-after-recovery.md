# `read --follow` skipped records after a recovery

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A recovery truncated a partition behind the reader. It printed 10 of the 60 new records, with no warning.

**Cause.** The Kafka client went back to the truncation offset, but the command dropped every record below its own position.

**Fix.** A record below the expected offset means a truncation, however the client found out. `--follow` warns and prints from there, and a bounded read fails.
A reader that starts at the end passes the leader epoch to the client, which otherwise detects nothing before its first record.

**Cost.** None.

**Test.** `TestFollowReportsATruncationAndPrintsTheRecordsAfterIt`. Without the fix, the first new record is missing. The tester's reproduction held in 3 of 3 runs.

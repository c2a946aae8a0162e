# One timeout failed an admin client's next change

Found by an independent tester (a model) of the fix in `pipelined-commit-undoes-later-commit.md`, which caused it. After a
CreateTopics request had timed out, the next one failed on a healthy cluster, in librdkafka and kafka-python.

**Cause.** Every timeout made its connection refuse the next change, and these clients retry neither that nor a disconnect.

**Fix.** A timeout does so only if another request is already behind it. admin-change-fails-after-group-outage.md narrows that further.

**Cost.** A change that crosses the timeout's response counts as awaited.

**Test.** `TestTimeoutRefusesOnlyTheChangesQueuedBehindIt` fails with the old rule. The tester's reproduction held in 3 of 3 runs.

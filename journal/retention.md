# Retention

These choices come from reasoning about cases, each of which is now a test. No speed is at stake.

## Which time

With record timestamps, a backfill is deleted as it arrives and one timestamp in the future blocks deletion for good.
Clamping them needs a tolerance that is wrong for someone. Each command therefore carries the leader's time, and
retention uses only that. Replicated time is the maximum so far, which protects against a slow clock. The price is
that a clock far ahead postpones the expiry of later appends.

## Segment size

Retention by bytes may keep 25% or 1 MiB too much. Segments of an eighth of the limit, at least 512 KiB, meet that by
deleting whole files. But the size reaches the replicas as a command, about a second after the first append can.
With an initial size of 64 MiB, a burst in that second would sit in one file far above the limit. So a partition
starts at 512 KiB, and the leader raises that once it holds 256 KiB. Empty partitions commit nothing, and a busy one
writes a few small files in its first second.

## A lowered limit

Existing segments may then be 64 times the limit, so the start offset has to move inside one. Its index is on disk,
and planning runs on the loop. Size marks in the replicated state would avoid the read, but every partition would
pay for them in every checkpoint. Instead the leader loads that one index on the file queue and uses it at the next
check. The command carries the resulting offset, so the replicas need not agree on how it was found.

## Unset maximum timestamps

The time index relies on the header's maximum timestamp. Refusing a wrong one would lock out any client that leaves it
unset, and computing it again at apply would decompress on the loop. Validation already visits every record, so it
corrects the field.

## Details: Retention

Without a retention setting or [compaction](../docs/topics.md#compaction), a partition deletes nothing. With one, the leader checks about once a second, or 4,096 idle replicas per second in turn, and commits
a new start offset. Each replica unlinks the files before that offset after its next durable checkpoint.

Between computing that offset and proposing it, the leader has the controller confirm the settings. So a removed limit deletes
no later record. Retention pauses while a leader cannot reach a controller leader, and `status` warns of that. Trims still work.

- A batch above the size limit gets a segment of its own, and is kept or deleted whole.
- Age counts from the append, in [cluster time](../docs/troubleshooting.md#clocks). Record timestamps affect only lookups by time, so old timestamps
  do not expire a backfill and future ones do not block deletion.
- A batch whose commit was delayed by about 2 s or more ages from that commit. From cluster version 3 the leader replicates that time at its next check.
  Until then, only a replica that has run since the commit knows it.
- A node does not store the commit of a partition's last batch at once. If it leads after a restart, that batch's segment can age from then on.
- After B is lowered, the start offset follows within two checks, even into the middle of a large segment. That
  segment's disk space is freed once the start offset passes its end, or at once on a [full disk](../docs/storage.md#full-disks).
- After D is lowered, an existing segment expires when its newest batch does.
- A partition's replicated time never decreases. A batch from a node that lacks the cluster time ages from the next command that has it.

Deleting a topic commits a final command that seals each partition. A sealed partition refuses every append.

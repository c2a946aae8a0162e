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

# Many small gaps after a short outage

## Problem

Six nodes had 50,000 partitions of three replicas and 3,000 appends/s of 200 bytes. After one node had been down for 15 s,
it needed 124 s for 26 MB. Leaders had dropped their entries after 10 s, so every written partition became a transfer.

- Each admission sorted all transfers.
- All transfers started together, and advanced step by step through one disk queue. Every round then took longer than the 1 s that
  lets a transfer end, so each needed three rounds.
- A gap of 200 bytes synced its file twice and two directories.

## Options

| Option | Verdict |
| --- | --- |
| A request that names many groups | Frames already share a socket write, and the syncs would remain. |
| One `syncfs` for many transfers | It also waits for the dirty pages of every other program on the volume. |
| Always keep entries for minutes | A quiet node would hold 48 MiB for nothing. |
| **Keep entries during the outage of a peer with many groups** | The gaps then travel in append frames, with one WAL commit for all. The byte limit is unchanged. |

Below 256 shared groups, transfers take under a second, so the age limit stays there.

Longer or busier outages still need transfers. They now wait in a B-tree, and 256 start at a time. A file that
already has a durable prefix causes no directory sync.

## Result

One run on five cores of a busy machine: the cluster was healthy 12.8 s after the node's start, with no transfer.
In a simulation of 3,000 small gaps with 5 ms per disk task, each transfer now takes one round.

A second run had an outage of 125 s, on cores that were saturated even before the restart. It did not recover within 100 s, links
timed out, and the returning node ran 39,033 rounds for 622 transfers. A failure released a transfer's slot and its retry needed none, so lost links
let all run at once again. Retries now queue for a slot too. In simulation that took the successful rounds of 3,000 transfers from 7,390 to 3,000.
The real run was not repeated on free cores.

## After the return

The same six nodes on tmpfs, with 15 s of downtime. One run each.

| Load | Cores; load average of the machine's 32 | Healthy after | Transfers |
| --- | --- | --- | --- |
| 3,000 appends/s of 200 bytes, before the change below | Five that other programs saturated; 98 | 76 s | 8,405 |
| The same, after it | Two processors per node; 43 | 10.4 s | 0 |
| 2,000 appends/s of 4,000 bytes, which exceed the 48 MiB of entries | The same; 40 | 8.5 s | 11,965, one round each |

In the first run the returning node got a sixth of a core, and lost links while it caught up. The kept entries expired as soon as a peer was reachable, and only
a leader pins them, only for a reachable follower. So by the code, one lost link or change of leader turned a gap into a transfer. They now stay for 10 s after the return; the other two runs had 30 s.
The starved run was not repeated, so the gain of that change is not known, and most of the difference is probably CPU time.

The third run needed no request that names many groups, so that is still not built. On tmpfs it does not show the cost of the syncs.

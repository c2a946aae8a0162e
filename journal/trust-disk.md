# Trusting unproven disks

After a power loss every replica is `recovering`, so a group needs all its voters. If one machine does not return, its
groups wait forever. The controller group is often among them, so the remedy cannot be a committed command.

| Option | Verdict |
| --- | --- |
| A `serve` flag that skips the proof | It needs a restart of every node, and stays in the unit file, where it disables the protection for good. |
| Every reachable node clears all its flags | It also affects groups that would recover safely. With one current disk and three old ones, the three elect a leader and erase what the fourth has. |
| **Survey all nodes, then clear the fewest flags, on the latest logs** | Chosen. Every trusted vote is needed, so the leader has the latest reachable log. A test with three restored disks of four loses nothing. |

The other replicas then recover through the new leader as usual. A request names the surveyed `BootID`, so it cannot apply
to a disk that was swapped in between. An empty replica is known to have forgotten its state and is never trusted.

The command has `--dry-run` and no confirmation flag: its name is the assertion, and it changes nothing in a healthy cluster.

`status` infers the awaited nodes from a leaderless group that has a live majority. It does not see the flags, because
without a controller leader it polls no node. The sentence can therefore also appear during an ordinary election.

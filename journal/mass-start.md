# Starting many empty nodes at once

120 empty nodes with the same `--join` list formed no cluster on a busy 8-core machine. On an idle one they did, but `vmstat`
showed 77% of all 8 cores in use before `init`, while the nodes had nothing to do. Each probed 8 addresses every 200 ms, and a probe
is a TCP connection: 4,800 per second. Confined to one core, they reproduced the failure. Links hit the 1 s silence timeout, and
a node without a controller probes even more.

## Options

| Option | Outcome |
| --- | --- |
| One probe per round while 8 are unanswered | Already there. It acts only once the machine is saturated. |
| Poll less often | Not built. Each hop from the founder would add a whole interval to the formation. |
| Long polls on 8 empty nodes, which answer when they have joined | Chosen. The waiting 120 use 9% of the machine. |

Two smaller changes went with it and were not measured alone. A node no longer probes during its own join, and a new member first
asks the node through which it joined for the view, instead of 8 join addresses.

## Results

Seconds from `init` until every node had joined, and until `status` was healthy. All processes ran on one 8-core virtual machine, with
every address in `--join`. Each figure is a single run.

| Nodes | Cores | Before | After |
| --- | --- | --- | --- |
| 120 | 8 | 2.4, 2.6 | 0.8, 1.0 |
| 120 | 1 | 78 joined after 61; no status after 91 | 6.4, 9.6 |
| 400 | 8 | 382 joined after 62; no status after 97 | 4.7, 9.0 |
| 1,000 | 8 | 180 joined after 75; no status after 115 | 347 joined after 64; no status after 100 |

1,000 processes do not fit on this machine. Just after their formation, 400 used 58% of it. In the failed run most joins were refused
for lack of a controller and repeated every 200 ms, so they now slow down to one per second. The table precedes that change.

On the simulated network of the tests, which has no CPU limit, 1,000 nodes that start within 2 s are healthy 0.4 s after `init`. It takes
2.3 s if the founder started last, because few nodes then wait on it. Separate machines have not been measured.

## The 27 s rejoin

With the default `--removal-grace`, a removed and wiped node once took 27 s to rejoin. I could not reproduce it. These are the ranges of
two trials each with 7 idle processes, with 7 under 2,000 appends per second and, for a namesake, with 5 idle ones. One trial hit the
controller leader. The topic had 24 partitions of 5 replicas.

| Event | Seconds |
| --- | --- |
| Removal until the exit | 0.01-0.04 idle, 1.6-2.0 under load |
| Empty start until the first replica | 0.05-0.12 |
| `undrain` until the first replica | 0.01-0.04 |
| Start until the first replica, after a kill of the namesake | 0.44-0.53 |
| The same with a paused namesake | 1.45-1.76 |

The join does not read `--removal-grace`, so the 27 s were probably the old process waiting for its clients. The first leadership usually
followed the first replica within 0.2 s, but twice took about 1 s. A leader serves for 1 s before it yields to the preferred one.

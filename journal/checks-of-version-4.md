# The long checks of cluster version 4

All ran on 00ab8ab1 with their limits unchanged, side by side on one machine of 32 cores, whose load average was 50 to 200. **The bloat soak fails on its heap.** Two other
failures were defects of the checks. No check found lost data or a wrong answer of a node.

| Check | Command | Result |
| --- | --- | --- |
| Simulator | `churnlog-sim run --first-seed N`, from 50000000, 51000000, 52000000 and 53000000 | 14,727 of 14,728 new seeds pass: 7,557, 4,982, 1,879 and 310 ran. |
| Fault harness | `churnlog-faults --duration 15m`, seeds 7101 to 7104, and about 4 minutes each of 7105 to 7108 | Seven runs of 61 minutes in all pass, and 7104 failed after 11 minutes. 930,000 acknowledged appends, and no anomaly. |
| Stale acknowledgements | `churnlog-faults --seed 61 --stale-rejoins 1000 --partitions 84` | Passes: 63,356 stale acknowledgements in 1,040 rejoins, and at most 5 rejections. |
| Bloat | `churnlog-soak bloat`, on tmpfs | **Fails**: the heap grows by 14.1%. All other limits hold, and a restart takes 33 ms before and after. |
| Restart storm | `churnlog-soak restart-storm` | Passes: writable 0.8, 0.6 and 1.1 s after SIGTERM, SIGKILL and a reboot. |
| Model | `model/run ci`, `model/run large` | Both pass. The second ran earlier, on an identical `model/`. |
| Upgrade from 00061e2 and back | `make test-upgrade`, and two [audits](audit.md#runs-on-00ab8ab1) | Pass, with no failed send. |
| Stored data | `go test ./test/e2e -run DataOf` | Versions 1 to 4 open. |
| Audit | [Five runs](audit.md#runs-on-00ab8ab1) | All pass, with 3.6 million acknowledged appends. |
| Reproductions of earlier bugs | [136 scripts](audit.md#reproductions-of-earlier-bugs) | 131 hold. The other five did not on 00061e2 either. |

The fault runs had 7 nodes with 5 replicas (7101, 7103) or 5 with 3. All but the first two had `--remote-storage`, and 7102 and 7103 `--changing-topics 2`. The last three used the fixed harness.

## Failures

| Failure | Cause | State |
| --- | --- | --- |
| The heap of five nodes, in MB after 100 events and then about every 1,000: 30.7, 32.9, 33.1, 34.6, 33.5, 34.4, 33.2, 33.8, 33.9, 35.1, 35.1 | Not profiled. The run that passed with 6.2% had four cores and `GOMAXPROCS=8`. This one had the defaults, with which a busy node adds processors. | [Open](bugs/soak-heap-exceeds-limit.md) |
| Simulator seed 50001779: a topic's settings changed out of order | The simulated operator had given up a request, and still took the answer to one of its attempts. The changes were in order. | The simulator is fixed in 4c18a77e. |
| Fault harness seed 7104: `directory not empty` | The harness deleted its wrong object store during a write to it. | The harness is fixed in 4b291219. |

## What the fixture of version 4 lacks

It has 20 of the 23 features of that version that change a file. Three others change only messages.

| Feature | Why it is missing |
| --- | --- |
| A demoted producer | It needs over 10,000 producers, and expires after the fixture is written. |
| The mark of an unsubscribed offset | A coordinator sets it only once a minute. |
| The flag for an offset reset | It is set only if a fork or recovery interrupts another one. |

## Cost

| Check | Minutes | Minutes of CPU |
| --- | --- | --- |
| Simulator | 35 | 408 |
| Fault harness, an hour in four runs | 16 | 170 |
| Stale acknowledgements | 16 | 50 |
| Bloat | 23 | 51 |
| Restart storm | 3 | 26 |
| Model, `ci` and `large` | 1 and 25 | 2 and 45 |
| An audit of 12 to 14 rounds | 8 to 14 | 29 to 48 |

Under `nice -n 19` the simulator got a quarter of its 12 cores beside the fault runs, so start it after them. The bloat soak doubled its pace with a higher priority.

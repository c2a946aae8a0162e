# Checks after the bug fixes

All ran on one machine with 8 cores, at a load average of 45 to 200. After 2ecc6d4, only the Metadata of deleted topics and the deletion of topics changed.

| Check | Commit | Result |
| --- | --- | --- |
| Simulator | 9927611 | 472 seeds pass. |
| | f1363e6 | [One of 2,092 fails](bugs/orphaned-directory-is-never-moved.md). |
| | 2ecc6d4 | 3,904 seeds pass. |
| Fault harness, runs of five minutes | 9927611 | Seeds 4001 and 4004 pass. Seeds 4002 and 4003 time out in admin requests, with no anomaly, at a load average near 200. In 4002, ordinary requests took about 0.5 s. 4003 was not traced. |
| | f1363e6 | Seed 4101 passes. |
| | 2ecc6d4 | Seeds 4201 to 4212 pass. |
| Independent histories | f1363e6 | 442,447 events, with one [wrong answer](bugs/recreated-topic-is-reported-unknown.md) three times, and no loss |
| Stale acknowledgements | bc4d496 | Stopped for lack of time after 150 of 1,000 rejoins |
| `make test-clients` | 2455094 | The kafka-go consumers miss their deadline in three scenarios, at a load average of 200. The one that was examined kept consuming, at two committed records per second. |
| | 83a3183 | Passes, at a load average of 120. |
| Bloat soak | 2ecc6d4 | Passes. |
| Restart storm of 120 nodes | | Not run |

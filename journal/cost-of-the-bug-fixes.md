# What the bug fixes cost in speed

`bench/run.sh` ran on an otherwise idle machine with 32 cores, three times per commit, alternately. Every run passed its record check, with no failed send.
The figures are in the order of the runs.

| Figure | c7eabd0 | 794dd58 |
| --- | --- | --- |
| CPU seconds of the whole run | 1,170; 1,148; 1,139 | 1,251; 1,294; 1,268 |
| Append p50 without churn, ms | 3.0, 2.7, 2.9 | 3.2, 3.6, 3.3 |
| Append p99.9 without churn, ms | 18, 13, 15 | 12, 17, 126 |
| Append p50 with churn, ms | 8.3, 8.2, 9.7 | 8.9, 15.3, 9.7 |
| Append p99.9 with churn, ms | 116, 264, 213 | 275, 156, 380 |
| Slowest append with churn, ms | 246, 324, 310 | 432, 251, 693 |
| Median rebuild, s | 6.4, 5.9, 5.4 | 6.3, 6.5, 6.5 |

CPU time rose by 10%, and the median without churn by 14%; neither range overlaps the earlier one. The median of p99.9 with churn rose from 213 to 275 ms,
but those ranges overlap. No cost was attributed to a single fix, and the 126 ms without churn were not traced.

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

## All fixes

The same comparison at f2cc6ad. Every run passed its record check, with no failed send.

| Figure | c7eabd0 | f2cc6ad |
| --- | --- | --- |
| CPU seconds of the whole run | 1,131; 1,149; 1,182 | 1,224; 1,324; 1,319 |
| Append p50 without churn, ms | 3.4, 3.2, 3.5 | 4.7, 3.8, 4.0 |
| Append p99.9 without churn, ms | 29, 13, 15 | 28, 18, 17 |
| Append p50 with churn, ms | 9.5, 8.1, 12.6 | 8.9, 10.7, 13.1 |
| Append p99.9 with churn, ms | 144, 55, 175 | 75, 88, 625 |
| Slowest append with churn, ms | 235, 108, 274 | 184, 127, 953 |
| Median rebuild, s | 5.6, 5.7, 6.7 | 5.5, 5.9, 6.3 |

CPU time rose by 15%, and the median without churn by 17%; neither range overlaps the earlier one. The other ranges overlap. The 625 ms were not traced.

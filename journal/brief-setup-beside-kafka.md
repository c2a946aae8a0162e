# The main job on 120 machines, beside Kafka and the third release

## Questions

One machine has one disk, no round trip and equal processes, and holds no 8 GB per node. So it cannot answer these:

1. With default clients and 8 GB per node, how do the tails under churn of churnlog, 00061e2, Apache Kafka and the floor compare on the same machines?
2. Do leaders that follow measured stalls lower the tail where the hosts withhold CPU time, and bring churn within 1.25 times the steady state?
3. With a real S3 server on other machines, do a drain and a refill take 10 s each?

The smallest cluster that answers them is the full one, because a tenth of it must be several nodes per zone, and steal differs only between many hosts.

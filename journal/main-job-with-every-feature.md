# The main job on 120 machines, with every feature built

## Questions

The [last run of this setup](main-job-beside-kafka.md) preceded the lanes, the fair share, paced handovers and the [change for starved receivers](starved-receivers.md). One machine has one disk, no round trip and equal processes, so it cannot answer these:

1. Does every refill of 8 GB now reach 167 MB/s on two-core machines whose hosts withhold CPU time?
2. Did those changes move the tail or the CPU time of a two-core node, and which stage holds the slowest appends while a tenth of the nodes leave?
3. After the first run: do paced drains lower the tail while a tenth leaves, and do fewer acknowledgement packets lower the machines' CPU time?
4. After the last change: how does it compare with the floor and with Kafka, whose actions overran their phases last time? And does every rebuild with a real S3 server take 10 s, now that uploads keep up?

The smallest cluster that answers them is the full one, because a tenth of it must be several nodes per zone, and steal differs only between many hosts.

# The dense load on many machines

## Questions

The load is 1 GB/s from 9,000 default producers to 50,000 partitions, read three times by 1,000 groups. One machine cannot give ten nodes eight cores each, so it cannot answer these:

1. At which rate does a node of eight cores with 5,000 replicas and 7,000 connections saturate, and in what: the consensus loop, the I/O loops, the disk or the network?
2. How long do a drain and a refill take under that load, and what do they cost the appends?

Twelve servers with two fifths of the load have the same work per node, and are the smallest cluster that answers them. Thirty follow once the bottleneck is known.

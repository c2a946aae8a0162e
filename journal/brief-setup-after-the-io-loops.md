# The main job on 120 machines, after the I/O loops and the model of load

## Questions

One machine has one disk, no round trip and equal processes. So it cannot answer these:

1. With leaders placed by strain, do equal-sized machines with unequal steal time get a lower tail, or do leaders oscillate?
2. Is p99.9 during rebuilds, and while a tenth of the nodes leave, within 1.25 times that of the steady state? It was up to 3.7 times.
3. Which stage holds the slowest appends at full size, and what runs beside them?

The smallest cluster that answers the second is the full one, because a tenth of it must be several nodes per zone.

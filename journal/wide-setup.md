# The main job on up to 1,000 machines

## Questions

One machine starves at about 100 nodes, and cannot lose the power of some of them. So it cannot answer these:

1. Do the tail under churn, the time of a rebuild and the controller's load stay the same from 300 to 1,000 nodes of one core, with ten partitions and 200 appends/s each?
2. How long does a restart of all nodes delay appends?
3. Does every acknowledged record survive real power losses, of single nodes and of all at once?

A run on 300 machines comes first, to find what does not need the full size.

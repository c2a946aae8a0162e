# Many small gaps recover slowly (open)

**Found by.** A stress test with thin traffic on many partitions.

**Reproduction.** Six nodes on five cores have 50,000 partitions of 3 replicas, and take 3,000 appends/s that are spread evenly. One is killed, and starts again after 15 s.

**Symptom.** The cluster was healthy after 37 to 68 s in four runs on a shared machine, against an aim of 30 s. The run with the least other load took 41 s. No record was lost.

**Cause.** Not traced. In that run the returning node completed 7,840 transfers of about 1 kB, one per group. Each of the nodes that never stopped completed 1,300 or 2,600,
which is unexplained and the first thing to examine.

**Test.** None.

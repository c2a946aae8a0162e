# read-omits-added-partitions (open)

An independent tester (a model) found it. Through a node that has missed `topic alter --partitions`, `read` omits the new partitions with exit status 0, and `append` misroutes keys. Keep nodes that were just paused or cut off out of `--brokers`.

Both take the partition count once from Metadata, which uses the local view. No fix has been tried yet. It has no test yet.

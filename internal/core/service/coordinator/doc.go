// Package coordinator implements Kafka's classic consumer groups and their offsets. It also
// replicates the groups of package consumergroup, whose members use the newer protocol.
//
// A hash of its name assigns a consumer group to one shard, which is a Raft group of
// the internal topic metadata.CoordinatorTopicName. The package has three layers:
//
//   - Machine is the replicated state of a shard, and the whole membership protocol.
//     Every join, assignment and commit is a command, so a new leader of the shard
//     continues the same generation, even in the middle of a rebalance.
//   - shardLeader holds what is not replicated: session timers, and the requests that
//     wait for a rebalance. It lasts for one Raft term.
//   - Service accepts a request on any node and sends it to the leader of its shard.
//
// In this package "group" means a consumer group. A partition is named by the ID of
// its Raft group, which is never reused, so an offset cannot apply to a later topic
// of the same name.
//
// Unless a function says otherwise it must be called on the event loop, where all
// callbacks run too. docs/consumer-groups.md describes the behavior.
package coordinator

// Package consumergroup implements the membership of Kafka's consumer protocol (KIP-848), in which the server assigns partitions.
//
// A Group is replicated as a part of a shard of package coordinator. Each member has a target, which PlanTarget computes on
// the shard's leader, and an assignment, which its heartbeats move toward the target: first it releases partitions, and then it
// is granted those that no other member owns. So a partition has one owner at most.
//
// Every change of a member's assignment increments its epoch, and only a heartbeat with the current epoch causes one. A release
// therefore proves that the client has seen the revocation, and a client is never more than one epoch behind. Unlike in Kafka,
// a member whose assignment stays keeps its epoch, so it costs a rebalance no command.
//
// Members of the classic protocol can take part, so that an application changes its protocol with a rolling restart.
//
// The package performs no I/O and reads no clock. A method that returns an error changes nothing.
package consumergroup

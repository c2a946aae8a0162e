// Package raft implements consensus for one group as a deterministic state machine.
// It performs no I/O, starts no goroutine, reads no clock and is not safe for
// concurrent use. docs/consensus.md describes the protocol.
//
// Inputs such as Step, Propose and Tick only change memory. After any number of
// them the host calls TakeOutput and then, in this order:
//
//  1. queues Output.Write behind earlier writes, and calls AcknowledgeWrite once it is durable;
//  2. sends Output.Messages, without waiting for the write;
//  3. applies Output.Committed;
//  4. serves the reads of rounds up to Output.ConfirmedReadRound;
//  5. starts or redirects the transfer in Output.CatchUp, which ends with Install;
//  6. arranges a call of Tick at GetDeadline.
//
// Messages may be lost, delayed, duplicated and reordered. A group sends no
// heartbeats, so the host detects failures: it calls HandlePeerUp and HandlePeerDown
// for the nodes of all members and of the leader, and SuspectLeader when the leader's
// node is reachable but no longer leads.
//
// A process creates at most one Group per ReplicaID. A replica that loses state
// must come back under a new BootID, with HardState.IsRecovering set.
package raft

// Package zoneread lets consumers read from a replica in their own zone (KIP-392).
//
// A Redirector on the leader chooses the follower, and a Reader serves there. The leader still confirms each request
// with a quorum and supplies the offsets, so it is linearizable. Only the records stay within the zone.
//
// Unless a method says otherwise it runs on the event loop.
package zoneread

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

const (
	// applyTimeout is how long a read waits until this node has applied what the leader has confirmed.
	applyTimeout = 50 * time.Millisecond
	// lagInterval is how long the reads of a group do not wait after that has expired.
	lagInterval = 250 * time.Millisecond
)

// Read is a linearizable read of one partition at this node's replica.
type Read struct {
	// Read has the leader's answer. The caller sets GroupID, Offset and IsCommittedOnly. If Err is nil and Reader is too,
	// the replica cannot serve the read, and the caller needs the leader's batches.
	forward.Read
	// Local is for replica.Host.Watch. It is valid if Reader is set.
	Local replica.Read
}

// GetOffsets returns the leader's offsets, and the replica's end once that has passed them. What a replica applies is
// committed, so a long poll needs no new confirmation. Only the leader's start offset may refuse a position.
// It needs Reader, and is safe for concurrent use.
func (r *Read) GetOffsets() partition.Offsets {
	local := r.Reader.GetOffsets()
	if local.End <= r.Offsets.End {
		return r.Offsets
	}
	local.Start = r.Offsets.Start
	return local
}

// Reader serves the reads of one node.
type Reader struct {
	config  *Config
	mirrors map[identity.NodeID]*mirror
	// attachments has the result of the last attachReplica, until the replica is deleted or changes its leader. It saves
	// the reads at the end of an unchanged partition the cache misses of its status.
	attachments map[identity.GroupID]attachment
	// laggingUntil has the groups with a recent applyTimeout.
	laggingUntil map[identity.GroupID]time.Time
	pruneAt      time.Time
}

type attachment struct {
	reader       *partition.Reader
	leader       replica.Leader
	appliedIndex raft.Index
}

// operation is one call of Reader.Read, after the leaders have answered.
type operation struct {
	reader *Reader
	// waiting are the reads whose replicas are behind.
	waiting  []*Read
	deadline time.Time
	trigger  *sched.Trigger
	watch    *replica.Watch
	done     func()
}

// Read calls done when every element of reads, which is not empty, has its outcome.
func (r *Reader) Read(reads []Read, done func()) {
	readsByLeader := map[identity.NodeID][]*Read{}
	for index := range reads {
		leaderID := r.config.Cluster.GetLeader(reads[index].GroupID).NodeID
		readsByLeader[leaderID] = append(readsByLeader[leaderID], &reads[index])
	}
	sched.RunForEach(slices.Sorted(maps.Keys(readsByLeader)), func(_ int, leaderID identity.NodeID, finish func()) {
		if m := r.ensureMirror(leaderID); m == nil || m.hasFailed {
			r.queryLeaders(readsByLeader[leaderID], finish)
		} else {
			m.confirmReads(readsByLeader[leaderID], func(unconfirmed []*Read) { r.queryLeaders(unconfirmed, finish) })
		}
	}, func() {
		o := &operation{reader: r, waiting: make([]*Read, 0, len(reads)), deadline: r.config.Loop.Now().Add(applyTimeout), done: done}
		for index := range reads {
			if reads[index].Err == nil {
				o.waiting = append(o.waiting, &reads[index])
			}
		}
		o.checkReplicas()
	})
}

// ensureMirror returns nil unless leaderID is another node.
func (r *Reader) ensureMirror(leaderID identity.NodeID) *mirror {
	nodeID := r.config.Cluster.GetNodeID()
	if r.mirrors[leaderID] == nil && leaderID != 0 && leaderID != nodeID {
		m := &mirror{config: r.config, leaderID: leaderID, request: roundRequest{FollowerID: nodeID, ID: r.config.Random.Uint64()}, states: map[identity.GroupID]groupState{}}
		m.forget = func() {
			if r.mirrors[leaderID] == m {
				delete(r.mirrors, leaderID)
			}
		}
		r.mirrors[leaderID], m.expiry = m, r.config.Loop.PostAfter(mirrorLifetime, m.forget)
	}
	return r.mirrors[leaderID]
}

// queryLeaders confirms each of reads by itself, and looks for its leader if necessary.
func (r *Reader) queryLeaders(reads []*Read, done func()) {
	if len(reads) == 0 {
		done()
		return
	}
	queries := make([]forward.Read, len(reads))
	for index, read := range reads {
		queries[index].Query = read.Query
		queries[index].FollowerID = r.config.Cluster.GetNodeID()
	}
	r.config.Router.Read(queries, func() {
		for index, read := range reads {
			read.Read = queries[index]
		}
		done()
	})
}

func (o *operation) checkReplicas() {
	r, now := o.reader, o.reader.config.Loop.Now()
	if o.watch != nil {
		o.watch.Stop()
	}
	o.waiting = slices.DeleteFunc(o.waiting, func(read *Read) bool {
		if isBehind := r.attachReplica(read); !isBehind || now.Before(r.laggingUntil[read.GroupID]) {
			return true
		}
		if sched.IsDue(o.deadline, now) {
			r.recordLag(read.GroupID, now)
			return true
		}
		return false
	})
	if len(o.waiting) == 0 {
		if o.trigger != nil {
			o.trigger.Stop()
		}
		o.done()
		return
	}
	if o.trigger == nil {
		o.trigger = sched.NewTrigger(r.config.Loop, o.checkReplicas)
	}
	watched := make([]replica.Read, len(o.waiting))
	for index, read := range o.waiting {
		watched[index] = read.Local
	}
	o.trigger.ScheduleAfter(o.deadline.Sub(now))
	o.watch = r.config.Host.Watch(watched, o.trigger.Schedule)
}

// attachReplica sets read.Reader if the replica has the record at read.Offset, or all that the leader had applied.
// Otherwise it reports whether further entries can change that.
func (r *Reader) attachReplica(read *Read) (isBehind bool) {
	if last := r.attachments[read.GroupID]; last.leader == read.Leader && last.appliedIndex == read.AppliedIndex && read.Offset == read.Offsets.End {
		read.Reader, read.Local = last.reader, replica.Read{GroupID: read.GroupID, Leader: last.leader, AppliedIndex: last.appliedIndex}
		return false
	}
	status, _ := r.config.Host.GetStatus(read.GroupID)
	local := partition.GetReader(status.Machine)
	if local == nil || status.IsRecovering || status.IsSealed || status.Term.GetGeneration() != read.Leader.Term.GetGeneration() {
		return false
	}
	read.Local = replica.Read{GroupID: read.GroupID, Leader: status.Leader, AppliedIndex: status.AppliedIndex}
	offsets := local.GetOffsets()
	if read.Offset < offsets.Start {
		return false
	}
	hasRecord := read.Offset < offsets.GetLimit(read.IsCommittedOnly) && !read.LacksCompaction(local)
	// The leader's offsets can include entries that it has applied after read.AppliedIndex.
	if !hasRecord && (status.AppliedIndex < read.AppliedIndex || read.Offset < read.Offsets.GetLimit(read.IsCommittedOnly)) {
		return true
	}
	read.Reader, r.attachments[read.GroupID] = local, attachment{local, status.Leader, status.AppliedIndex}
	return false
}

func (r *Reader) recordLag(groupID identity.GroupID, now time.Time) {
	if now.After(r.pruneAt) {
		r.pruneAt = now.Add(lagInterval)
		maps.DeleteFunc(r.laggingUntil, func(_ identity.GroupID, until time.Time) bool { return !now.Before(until) })
	}
	r.laggingUntil[groupID] = now.Add(lagInterval)
}

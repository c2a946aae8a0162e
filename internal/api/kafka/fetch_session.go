package kafka

import (
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/fetchsession"
	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/idleread"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// This file makes a Fetch request cost what has changed. A partition that a response has left at its end becomes idle.
// Later requests neither resolve, read nor watch it, until its idleread.Set reports it or the client changes its position.

type (
	sessionPartition = fetchsession.Partition[sessionState]
	idleMember       = idleread.Member[*sessionPartition]
)

type sessionState struct {
	member             *idleMember // nil unless the partition is idle
	targetIndex        int         // in the current request, unless the partition is idle
	hasReturnedRecords bool
}

// fetchSession belongs to the writer of its connection.
type fetchSession struct {
	*fetchsession.Session[sessionState]
	memory wire.Reservation
	// authorizedView is the view in which the topics of the idle partitions were last authorized.
	authorizedView *metadata.View

	idleReads *idleread.Set[*sessionPartition]
	idleCount int
	// wokenMembers have yet to be removed from idleReads.
	wokenMembers []*idleMember
	// isConfirming lasts from the start of a request until it has awaited isConfirmed, which the core sets.
	isConfirming bool
	// isDeferred means that the request has yet to start that confirmation.
	isDeferred  bool
	isConfirmed atomic.Bool
}

func (c *connection) newFetchSession() *fetchSession {
	s, core, wake := &fetchSession{}, c.server.core, c.writer.Wake
	if !c.writer.IsOnMain() {
		wake = func() { core.loop.Post(c.writer.Wake) } // after the other appends of this iteration, which then share the response
	}
	s.idleReads = idleread.NewSet[*sessionPartition](core.replicas, wake)
	s.Session = fetchsession.New(func(p *sessionPartition) {
		s.wokenMembers, p.State.member = append(s.wokenMembers, p.State.member), nil
		s.idleCount--
	})
	return s
}

// getID accepts a nil session.
func (s *fetchSession) getID() int32 {
	if s == nil {
		return 0
	}
	return s.GetID()
}

// updateFetchSession applies request to c.fetchSession, or closes that if the request does without.
// It returns the error for an incremental request that no session can serve.
func (c *connection) updateFetchSession(current *call, request *kmsg.FetchRequest) *kerr.Error {
	refusal, partitionCount, areNamesValid := kerr.FetchSessionIDNotFound, 0, true
	for index := range request.Topics {
		partitionCount += len(request.Topics[index].Partitions)
		areNamesValid = areNamesValid && len(request.Topics[index].Topic) <= metadata.MaxTopicNameBytes
	}
	if areNamesValid && fetchsession.IsUseful(request, partitionCount) {
		if c.fetchSession == nil {
			c.fetchSession = c.newFetchSession()
		}
		s := c.fetchSession
		if fetchsession.IsIncremental(request) {
			partitionCount += s.CountPartitions()
		}
		if c.reserveSessionMemory(partitionCount) {
			if refusal = s.ApplyRequest(request, 1+rand.Int32N(math.MaxInt32)); refusal == nil {
				s.activateDeniedTopics(&current.authorizer, c.server.config.Cluster.GetView())
				return nil
			}
		}
	}
	if c.closeFetchSession(); fetchsession.IsIncremental(request) {
		return refusal
	}
	return nil
}

// reserveSessionMemory reports whether the session may have up to partitionCount partitions.
func (c *connection) reserveSessionMemory(partitionCount int) (isReserved bool) {
	memory, neededBytes := &c.fetchSession.memory, (1+partitionCount)*wire.ElementBytes
	if sizeBytes := memory.GetSizeBytes(); neededBytes <= sizeBytes && sizeBytes <= 4*neededBytes {
		return true
	}
	if memory.Release(); partitionCount > 2*wire.MaxElementCount || neededBytes > c.server.sessionMemory.GetCapacityBytes() {
		return false
	}
	*memory, isReserved = c.server.sessionMemory.TryReserve(c.closeContext, neededBytes+neededBytes/8)
	return isReserved
}

// activateDeniedTopics lets resolveTargets refuse the topics whose permission view has revoked.
func (s *fetchSession) activateDeniedTopics(authorizer *authorizer, view *metadata.View) {
	if view != s.authorizedView && s.idleCount > 0 {
		s.ActivateTopics(func(topic fetchsession.Topic) bool {
			return authorizer.authorizeTopic(view, topicKey{name: topic.Name, id: topic.ID}).code != 0
		})
	}
	s.authorizedView = view
}

func (c *connection) closeFetchSession() {
	if s := c.fetchSession; s != nil {
		c.writer.RunOnMain(s.idleReads.Close)
		s.memory.Release()
		c.fetchSession = nil
	}
}

// listSessionPartitions lists the active partitions, and prepares the confirmation of the idle ones.
func (f *fetch) listSessionPartitions() {
	s := f.session
	for _, p := range s.ListActive() {
		f.addSessionPartition(p)
	}
	s.updateIdleReads(f.connection, nil)
	f.hasIdlePartitions = s.idleCount > 0
	if s.isConfirming, s.isDeferred = f.hasIdlePartitions, f.hasIdlePartitions; s.isDeferred {
		f.connection.writer.RunOnMain(s.idleReads.Defer)
	}
}

func (f *fetch) hasDeferredIdlePartitions() bool { return f.hasIdlePartitions && f.session.isDeferred }

// startIdleConfirmation has an effect once per request.
func (f *fetch) startIdleConfirmation(isUrgent bool) {
	if !f.hasDeferredIdlePartitions() {
		return
	}
	s, writer := f.session, f.connection.writer
	s.isDeferred = false
	s.isConfirmed.Store(false)
	writer.RunOnMain(func() {
		s.idleReads.Confirm(confirmTimeout, isUrgent, func() {
			s.isConfirmed.Store(true)
			writer.Wake()
		})
	})
}

func (f *fetch) addSessionPartition(p *sessionPartition) {
	p.State.targetIndex = len(f.targets)
	f.addPartition(topicKey{name: p.Topic.Name, id: p.Topic.ID}, p.Index, p.LeaderEpoch)
	f.partitions = append(f.partitions, fetchedPartition{
		offset: p.Offset, maxBytes: int(p.MaxBytes), offsets: partition.Offsets{Start: noValue, End: noValue},
	})
}

// updateIdleReads passes addedMembers and wokenMembers to the core.
func (s *fetchSession) updateIdleReads(c *connection, addedMembers []*idleMember) {
	wokenMembers := s.wokenMembers
	if s.wokenMembers = nil; len(addedMembers)+len(wokenMembers) == 0 {
		return
	}
	c.writer.RunOnMain(func() {
		for _, member := range addedMembers {
			s.idleReads.Add(member)
		}
		for _, member := range wokenMembers {
			s.idleReads.Remove(member)
		}
	})
}

// confirmAllPartitions is confirmPartitions that also awaits the idle partitions, and adds those that have changed.
func (f *fetch) confirmAllPartitions() error {
	c, s := f.connection, f.session
	if err := f.confirmPartitions(); err != nil || s == nil || !s.isConfirming {
		return err
	}
	for !s.isConfirmed.Load() {
		if err := c.closeContext.Err(); err != nil {
			return err
		}
		c.writer.Suspend()
	}
	s.isConfirming = false
	if _, areConfirmed := f.activateChangedPartitions(); areConfirmed {
		return nil
	}
	for _, index := range f.unconfirmedIndexes {
		f.targets[index].errorCode = 0
	}
	return f.confirmPartitions()
}

func (f *fetch) hasIdleChange() bool { return f.hasIdlePartitions && f.session.idleReads.HasChanged() }

// activateChangedPartitions adds the idle partitions that have changed to the request. Unless areConfirmed,
// confirmPartitions must precede their use.
func (f *fetch) activateChangedPartitions() (hasActivated, areConfirmed bool) {
	if !f.hasIdleChange() {
		return false, true
	}
	areConfirmed = true
	for _, member := range f.session.idleReads.TakeChanged() {
		p := member.Value
		if p.State.member != member { // the client has activated or removed it
			continue
		}
		f.session.Activate(p)
		f.addSessionPartition(p)
		source := &f.sources[p.State.targetIndex]
		f.targets[p.State.targetIndex].groupID, source.leader, source.reader = member.Read.GroupID, member.Read.Leader, partition.GetReader(member.Read.Machine)
		hasActivated, areConfirmed = true, areConfirmed && member.IsConfirmed() && !source.reader.IsSealed()
	}
	return hasActivated, areConfirmed
}

// countResponsePartitions returns an upper bound.
func (f *fetch) countResponsePartitions() int {
	if f.session == nil {
		return len(f.partitions)
	}
	return max(len(f.partitions), len(f.session.ListRequested()))
}

func (f *fetch) getOutcome(index int) fetchsession.Outcome {
	fetched := &f.partitions[index]
	return fetchsession.Outcome{
		StartOffset: fetched.offsets.Start, EndOffset: fetched.offsets.End, UnstableCount: fetched.offsets.UnstableCount, HasRecords: len(fetched.batches) > 0,
		MustSend: f.targets[index].errorCode != 0 || f.sources[index].forwarded != nil,
	}
}

// finishSessionRequest follows the response, and makes the partitions idle that this node has confirmed at their end.
func (f *fetch) finishSessionRequest() {
	s := f.session
	if s == nil {
		return
	}
	var addedMembers []*idleMember
	active, reads := s.ListActive(), f.reads
	s.FinishRequest(func(index int) fetchsession.Outcome {
		outcome, p := f.getOutcome(index), active[index]
		p.State.hasReturnedRecords = p.State.hasReturnedRecords || outcome.HasRecords
		var read *replica.Read
		if len(reads) > 0 && reads[0].GroupID == f.targets[index].groupID {
			read, reads = &reads[0], reads[1:]
		}
		outcome.IsIdle = s.CountPartitions() >= fetchsession.MinIdleCount && read != nil && read.Err == nil && !outcome.MustSend && p.Offset == outcome.EndOffset &&
			outcome.UnstableCount == 0
		if outcome.IsIdle {
			p.State.member = &idleMember{Read: *read, Value: p}
			addedMembers = append(addedMembers, p.State.member)
		}
		return outcome
	})
	s.idleCount += len(addedMembers)
	s.updateIdleReads(f.connection, addedMembers)
}

package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const (
	// maxInFlightBatches is the limit of an idempotent Kafka producer.
	maxInFlightBatches = 5
	maxBatchRecords    = 3
	// meanSessionBatches is the number of batches after which a producer changes its partition and ID.
	meanSessionBatches = 50
	// One of version2AppendPeriod attempts has no digest, as from a node that has yet to learn of
	// cluster version 3. A batch and its retry thus occur in each combination of the two commands.
	version2AppendPeriod = 3
)

var countVersion2Append = newCounter("path.idempotent_append_without_digest")

var requestTimeouts = []time.Duration{200 * time.Millisecond, 5 * time.Second}

// producer behaves as a Kafka client on one partition at a time. It pipelines batches to one
// node, and after any failure sends the unacknowledged ones again, if it is idempotent.
type producer struct {
	simulation *simulation
	groupID    identity.GroupID
	identity   *recordbatchtest.Producer // nil unless the producer is idempotent
	// unacknowledged is in sequence order.
	unacknowledged []*batch
	connection     *connection // nil between two connections
}

// connection is a sequence of attempts on one process.
type connection struct {
	server      *process
	isForwarded bool
	// inFlight has an attempt for each element of a prefix of producer.unacknowledged.
	inFlight []*attempt
}

type batch struct {
	encoded []byte
	// previous is a batch that must be stored first, or nil.
	previous *batch
	// isStored and offset come from the record model.
	isStored bool
	offset   int64
}

// attempt is one proposal of a batch.
type attempt struct {
	batch    *batch
	proposal replica.Proposal
	index    raft.Index // 0 unless it is committed
	// isRefused means that the producer was told that the attempt has no effect.
	isRefused  bool
	isFinished bool
}

// appendWorkload runs the producers, and builds the record model of each partition.
type appendWorkload struct{ baseWorkload }

func newAppendWorkload(s *simulation) workload { return appendWorkload{baseWorkload{s}} }

func (w appendWorkload) observeCommand(h *history, entry raft.Entry, wasSealed bool) {
	if _, isPartition := h.reference.(*partition.Machine); isPartition {
		w.simulation.checkCommittedCommand(h, entry, wasSealed)
	}
}

func (w appendWorkload) start() {
	s := w.simulation
	for range s.scenario.producerCount {
		p := &producer{simulation: s}
		s.producers = append(s.producers, p)
		s.repeatAction(s.scenario.appendInterval, p.runStep)
	}
}

func (p *producer) runStep() {
	s := p.simulation
	p.collectResponses()
	_, exists := s.view.GetGroup(p.groupID)
	if !exists || len(p.unacknowledged) == 0 && s.random.IntN(meanSessionBatches) == 0 {
		p.startSession()
	}
	if p.groupID == 0 {
		return
	}
	for range chooseOne(s.random, 1, 1, 1, 3) {
		if !s.isConverging && len(p.unacknowledged) < maxInFlightBatches {
			p.addBatch()
		}
	}
	if p.connection == nil {
		if p.connection = s.openConnection(p.groupID); p.connection == nil {
			return
		}
	}
	for _, unsent := range p.unacknowledged[len(p.connection.inFlight):] {
		p.sendBatch(unsent)
	}
}

func (p *producer) startSession() {
	s := p.simulation
	*p = producer{simulation: s, groupID: s.choosePartition()}
	if drawBool(s.random, 0.8) {
		p.identity = &recordbatchtest.Producer{ID: s.view.NewProducerID(s.simulator.Now(), s.random)}
	}
}

// collectResponses removes acknowledged batches, and ends a connection that is idle or has failed.
func (p *producer) collectResponses() {
	c := p.connection
	if c == nil {
		return
	}
	for len(c.inFlight) > 0 && c.inFlight[0].isFinished && c.inFlight[0].proposal.Err == nil {
		c.inFlight, p.unacknowledged = c.inFlight[1:], p.unacknowledged[1:]
	}
	if c.server.isAlive() && slices.ContainsFunc(c.inFlight, func(a *attempt) bool { return !a.isFinished }) {
		return
	}
	if p.connection = nil; p.identity == nil {
		p.unacknowledged = p.unacknowledged[len(c.inFlight):]
	}
}

func (p *producer) addBatch() {
	s := p.simulation
	records := make([]recordbatchtest.Record, drawInt(s.random, 1, maxBatchRecords))
	for index := range records {
		value := binary.LittleEndian.AppendUint64(nil, s.random.Uint64())
		repeatCount := s.random.IntN(s.scenario.maxValueBytes/len(value)) >> s.random.IntN(8)
		records[index] = recordbatchtest.Record{Value: slices.Repeat(value, 1+repeatCount), TimestampMillis: s.simulator.Now().UnixMilli()}
	}
	content := recordbatchtest.Batch{Records: records, Producer: p.identity}
	if s.editBatch != nil {
		s.editBatch(&content)
	}
	added := &batch{encoded: content.Encode()}
	if p.identity != nil {
		p.identity.Sequence += int32(len(records))
		if count := len(p.unacknowledged); count > 0 {
			added.previous = p.unacknowledged[count-1]
		}
	}
	p.unacknowledged = append(p.unacknowledged, added)
}

func (p *producer) sendBatch(b *batch) {
	s, c := p.simulation, p.connection
	now := c.server.Clock.GetCommandTime()
	if now.IsZero() {
		s.addCount(countAppendWithoutTime)
	}
	// The base offset, which a partition ignores, makes the command of each attempt unique.
	recordbatch.Header(b.encoded).SetBaseOffset(int64(len(s.attempts)))
	a := &attempt{batch: b, proposal: replica.Proposal{GroupID: p.groupID, Command: p.encodeAppend(b, now)}}
	if count := len(c.inFlight); count > 0 {
		a.proposal.Previous = &c.inFlight[count-1].proposal
	}
	s.attempts[xxhash.Sum64(a.proposal.Command)] = a
	c.inFlight = append(c.inFlight, a)
	c.server.postTask(func() {
		c.propose(&a.proposal, chooseOne(s.random, requestTimeouts...), func() {
			a.isFinished = true
			s.checkAppendOutcome(a)
			c.checkAttemptOrder()
		})
	})
}

// encodeAppend permits no first sequence but 0, because each ID is issued for an existing partition.
func (p *producer) encodeAppend(b *batch, now time.Time) []byte {
	if p.identity == nil {
		return partition.EncodeAppend(b.encoded, now)
	}
	group, _ := p.simulation.view.GetGroup(p.groupID)
	origin := partition.ProducerOrigin{Generation: group.Origin.Generation}
	if len(p.simulation.attempts)%version2AppendPeriod == 0 {
		p.simulation.addCount(countVersion2Append)
		return partition.EncodeIdempotentAppend(b.encoded, origin, now)
	}
	digest, err := recordbatch.ValidateWithin(b.encoded, nil)
	if err != nil {
		panic(err)
	}
	return partition.EncodeAppendWithDigest(b.encoded, origin, digest, now)
}

func (w appendWorkload) findUnfinishedWork() error {
	for _, p := range w.simulation.producers {
		if len(p.unacknowledged) > 0 {
			return fmt.Errorf("group %d has not acknowledged %d batches", p.groupID, len(p.unacknowledged))
		}
	}
	return nil
}

// choosePartition returns a random group that may serve clients, or 0.
func (s *simulation) choosePartition() identity.GroupID {
	var groupIDs []identity.GroupID
	for group := range s.view.Groups() {
		if group.Kind == statemachine.KindPartition && !group.IsCreating {
			groupIDs = append(groupIDs, group.ID)
		}
	}
	return chooseOne(s.random, groupIDs...)
}

// chooseServer usually returns any process that believes it leads the group, so deposed
// leaders get requests too. It returns nil if no process runs.
func (s *simulation) chooseServer(groupID identity.GroupID) *process {
	processes := s.listProcesses()
	fallback := chooseOne(s.random, processes...)
	leaders := slices.DeleteFunc(processes, func(p *process) bool {
		status, _ := p.Host.GetStatus(groupID)
		return status.Role != raft.RoleLeader
	})
	if len(leaders) == 0 || drawBool(s.random, 0.05) {
		return fallback
	}
	return chooseOne(s.random, leaders...)
}

// Package fetchsession remembers the partitions that a connection's consumer fetches. It implements the incremental
// requests of KIP-227, and reduces a full request to its differences from the previous one. It performs no I/O.
package fetchsession

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	minSessionVersion = 7
	initialEpoch      = 0
	// MinIdleCount is the number of partitions from which skipping the idle ones saves more than it costs. An
	// active partition costs a request about 0.5 µs, and idle ones cost it the frames of an immediate probe.
	MinIdleCount = 128
)

// Topic is how requests name a topic: by ID from version 13, and otherwise by name.
type Topic struct {
	Name string
	ID   [16]byte
}

// Position is what a client asks of a partition.
type Position struct {
	Offset                int64
	MaxBytes, LeaderEpoch int32
}

// Partition is an element of a Session. It is either active or idle.
type Partition[State any] struct {
	Topic Topic
	Index int32
	Position
	// State belongs to the caller.
	State State

	// These are the offsets of the last response, if isKnown.
	startOffset, endOffset, unstableCount int64
	isKnown                               bool
	isIdle, isRemoved                     bool
	requestNumber                         uint64 // of the last request that named the partition
}

// Session is not safe for concurrent use.
type Session[State any] struct {
	// wake is called when an idle partition becomes active or is removed.
	wake func(*Partition[State])

	// id is 0 if the client sends only full requests.
	id, nextEpoch  int32
	version        int16
	topics         map[Topic]map[int32]*Partition[State]
	partitionCount int
	requestNumber  uint64
	// active is in the order in which partitions are served. requested has those of a full request, in its order.
	active, requested []*Partition[State]
	isIncremental     bool
}

// New returns an empty Session, which calls wake for each partition that stops being idle.
func New[State any](wake func(*Partition[State])) *Session[State] {
	return &Session[State]{wake: wake, topics: map[Topic]map[int32]*Partition[State]{}}
}

// IsIncremental reports whether request continues a session.
func IsIncremental(request *kmsg.FetchRequest) bool {
	return request.Version >= minSessionVersion && request.SessionEpoch > initialEpoch
}

// IsUseful reports whether request, which names partitionCount partitions, continues or opens a session, or may have idle partitions.
func IsUseful(request *kmsg.FetchRequest, partitionCount int) bool {
	return request.Version >= minSessionVersion && request.SessionEpoch >= initialEpoch || partitionCount >= MinIdleCount
}

// ApplyRequest updates the partitions. newID, which is positive, becomes the ID of a session that request opens. After
// an error the Session is unusable. That of an incremental request is the error code of its response.
func (s *Session[State]) ApplyRequest(request *kmsg.FetchRequest, newID int32) *kerr.Error {
	s.requestNumber++
	s.isIncremental, s.requested = IsIncremental(request), s.requested[:0]
	switch {
	case s.isIncremental && (s.id == 0 || request.SessionID != s.id || request.Version != s.version):
		return kerr.FetchSessionIDNotFound
	case s.isIncremental && request.SessionEpoch != s.nextEpoch:
		return kerr.InvalidFetchSessionEpoch
	case s.isIncremental:
		s.nextEpoch = max(s.nextEpoch+1, 1) // wraps around
	case request.Version >= minSessionVersion && request.SessionEpoch == initialEpoch:
		s.id, s.nextEpoch = newID, 1
	default:
		s.id = 0
	}
	s.version = request.Version
	if !s.updatePartitions(request.Topics) {
		return kerr.InvalidFetchSessionEpoch // makes the client send a full request, whose response names the repeated partition
	}
	if s.isIncremental {
		s.forgetPartitions(request.ForgottenTopics)
		s.active = slices.DeleteFunc(s.active, func(p *Partition[State]) bool { return p.isRemoved })
		return nil
	}
	s.removeUnrequested()
	s.active = s.active[:0]
	for _, p := range s.requested {
		if !p.isIdle {
			s.active = append(s.active, p)
		}
	}
	return nil
}

// updatePartitions reports false if topics repeats a partition.
func (s *Session[State]) updatePartitions(topics []kmsg.FetchRequestTopic) bool {
	for topicIndex := range topics {
		topic := Topic{Name: topics[topicIndex].Topic, ID: topics[topicIndex].TopicID}
		partitions := s.topics[topic]
		for index := range topics[topicIndex].Partitions {
			requested := &topics[topicIndex].Partitions[index]
			position := Position{Offset: requested.FetchOffset, MaxBytes: requested.PartitionMaxBytes, LeaderEpoch: requested.CurrentLeaderEpoch}
			p := partitions[requested.Partition]
			switch {
			case p == nil:
				if partitions == nil {
					partitions = map[int32]*Partition[State]{}
					s.topics[topic] = partitions
				}
				p = &Partition[State]{Topic: topic, Index: requested.Partition}
				partitions[p.Index], s.active = p, append(s.active, p)
				s.partitionCount++
			case p.requestNumber == s.requestNumber:
				return false
			case p.Position != position:
				s.Activate(p)
			}
			if p.Position, p.requestNumber = position, s.requestNumber; !s.isIncremental {
				s.requested = append(s.requested, p)
			}
		}
	}
	return true
}

func (s *Session[State]) forgetPartitions(topics []kmsg.FetchRequestForgottenTopic) {
	for _, topic := range topics {
		for _, index := range topic.Partitions {
			if p := s.topics[Topic{Name: topic.Topic, ID: topic.TopicID}][index]; p != nil {
				s.removePartition(p)
			}
		}
	}
}

func (s *Session[State]) removeUnrequested() {
	if len(s.requested) == s.partitionCount {
		return
	}
	for _, partitions := range s.topics {
		for _, p := range partitions {
			if p.requestNumber != s.requestNumber {
				s.removePartition(p)
			}
		}
	}
}

func (s *Session[State]) removePartition(p *Partition[State]) {
	if p.isIdle {
		s.wake(p)
	}
	p.isIdle, p.isRemoved = false, true
	s.partitionCount--
	if delete(s.topics[p.Topic], p.Index); len(s.topics[p.Topic]) == 0 {
		delete(s.topics, p.Topic)
	}
}

// Activate appends p to the active partitions, if it is idle.
func (s *Session[State]) Activate(p *Partition[State]) {
	if p.isIdle {
		p.isIdle, s.active = false, append(s.active, p)
		s.wake(p)
	}
}

// ActivateTopics activates the partitions of the selected topics.
func (s *Session[State]) ActivateTopics(isSelected func(Topic) bool) {
	for topic, partitions := range s.topics {
		if isSelected(topic) {
			for _, p := range partitions {
				s.Activate(p)
			}
		}
	}
}

// GetID returns the session ID for the response.
func (s *Session[State]) GetID() int32 { return s.id }

// CountPartitions includes the idle ones.
func (s *Session[State]) CountPartitions() int { return s.partitionCount }

// HasTopic reports whether the client fetches a partition of topic.
func (s *Session[State]) HasTopic(topic Topic) bool { return s.topics[topic] != nil }

// HasPartition reports whether the client fetches a partition.
func (s *Session[State]) HasPartition(topic Topic, index int32) bool {
	return s.topics[topic][index] != nil
}

// ListActive returns the partitions that the current request must read. Activate only appends to them.
func (s *Session[State]) ListActive() []*Partition[State] { return s.active }

// ListRequested returns the partitions of the current request, in its order, unless that is incremental.
func (s *Session[State]) ListRequested() []*Partition[State] { return s.requested }

// IsIncremental reports whether the response to the current request omits the partitions without news.
func (s *Session[State]) IsIncremental() bool { return s.isIncremental }

// Outcome is the result of a request for an active partition.
type Outcome struct {
	StartOffset, EndOffset int64
	// UnstableCount is how far the last stable offset is below EndOffset. It is 0 if IsIdle.
	UnstableCount int64
	HasRecords    bool
	// MustSend is set for an error or a redirection.
	MustSend bool
	// IsIdle makes the partition idle until Activate.
	IsIdle bool
}

// HasNews reports whether an incremental response must include p.
func (p *Partition[State]) HasNews(outcome Outcome) bool {
	return outcome.HasRecords || outcome.MustSend || !p.isKnown || outcome.StartOffset != p.startOffset || outcome.EndOffset != p.endOffset ||
		outcome.UnstableCount != p.unstableCount
}

// IsIdle reports whether p is missing from ListActive.
func (p *Partition[State]) IsIdle() bool { return p.isIdle }

// GetOffsets returns the range of the partition in the last response.
func (p *Partition[State]) GetOffsets() (startOffset, endOffset int64) {
	return p.startOffset, p.endOffset
}

// FinishRequest takes the outcome for each index of ListActive. Partitions with records go
// to the end of the order, so that the size limit of the responses starves none.
func (s *Session[State]) FinishRequest(getOutcome func(index int) Outcome) {
	var served []*Partition[State]
	remaining := s.active[:0]
	for index, p := range s.active {
		outcome := getOutcome(index)
		p.startOffset, p.endOffset, p.isKnown, p.isIdle = outcome.StartOffset, outcome.EndOffset, !outcome.MustSend, outcome.IsIdle
		if p.unstableCount = outcome.UnstableCount; outcome.HasRecords {
			served = append(served, p)
		} else if !p.isIdle {
			remaining = append(remaining, p)
		}
	}
	remaining = append(remaining, served...)
	s.active = remaining
}

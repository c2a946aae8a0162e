package transaction

import (
	"slices"
	"sync"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

// maxSessionIDCount bounds the transactional IDs of a Session. It forgets the oldest, which costs that a repeated request.
const maxSessionIDCount = 256

// Session is what one connection has learned about the transactions of its client. Its zero value
// is ready for use, and it is safe for concurrent use.
//
// In Kafka's first protocol an EndTxn does not name its transaction, so a delayed copy could end the next one. The
// Session supplies the number that its connection has last seen. If that is absent or outdated, the request is refused
// with a retriable error, and the Session learns the current number for later requests. A client that still waits
// repeats its request. A client that has begun its next transaction never does.
type Session struct {
	mutex sync.Mutex
	known map[string]*knownTransaction
	ids   []string // the keys of known, oldest first
}

type knownTransaction struct {
	participant.Transaction
	// minPosition is the Call.Position from which a request may follow the response with this transaction.
	minPosition int64
	// partitionIDs is sorted, and has the known participants of a transaction whose epoch no other one shares.
	partitionIDs []identity.GroupID
}

// Call is the part that all requests of a producer have.
type Call struct {
	ID       string
	Producer registry.Producer
	Session  *Session
	// Position is that of the request in the input of its connection. GetReceivedPosition returns the end of the input that has arrived.
	Position            int64
	GetReceivedPosition func() int64
	// IsAbandoned reports whether the client has stopped waiting.
	IsAbandoned func() bool
}

func (c *Call) describeTransaction(shardID identity.GroupID, number uint64) participant.Transaction {
	return participant.Transaction{ProducerID: c.Producer.ID, Epoch: c.Producer.Epoch, Number: number, ShardID: shardID}
}

// recordTransaction stores the ongoing transaction of c, and some of its partitions.
func (c *Call) recordTransaction(ongoing participant.Transaction, partitionIDs []identity.GroupID) {
	s := c.Session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.known[c.ID]
	if known == nil {
		known = s.addID(c.ID)
	}
	if known.Transaction != ongoing {
		*known = knownTransaction{Transaction: ongoing, minPosition: c.GetReceivedPosition()}
	}
	known.partitionIDs = append(known.partitionIDs, partitionIDs...)
	slices.Sort(known.partitionIDs)
	known.partitionIDs = slices.Compact(known.partitionIDs)
}

func (s *Session) addID(id string) *knownTransaction {
	if s.known == nil {
		s.known = map[string]*knownTransaction{}
	}
	if len(s.ids) == maxSessionIDCount {
		delete(s.known, s.ids[0])
		s.ids = slices.Delete(s.ids, 0, 1)
	}
	s.ids, s.known[id] = append(s.ids, id), new(knownTransaction)
	return s.known[id]
}

// findKnown requires the mutex. It returns nil unless the Session has a transaction of the producer of c.
func (c *Call) findKnown() *knownTransaction {
	if known := c.Session.known[c.ID]; known != nil && known.ProducerID == c.Producer.ID && known.Epoch == c.Producer.Epoch {
		return known
	}
	return nil
}

// getExpectedNumber returns the number of the transaction that an EndTxn belongs to, or 0.
func (c *Call) getExpectedNumber() uint64 {
	c.Session.mutex.Lock()
	defer c.Session.mutex.Unlock()
	if known := c.findKnown(); known != nil && c.Position >= known.minPosition {
		return known.Number
	}
	return 0
}

// FindRegistration returns the result of an earlier Service.RegisterPartitions that covers partitionIDs. It is safe for concurrent use.
func (c *Call) FindRegistration(partitionIDs []identity.GroupID) (ongoing participant.Transaction, isFound bool) {
	c.Session.mutex.Lock()
	defer c.Session.mutex.Unlock()
	known := c.findKnown()
	if known == nil {
		return ongoing, false
	}
	return known.Transaction, !slices.ContainsFunc(partitionIDs, func(partitionID identity.GroupID) bool {
		_, isKnown := slices.BinarySearch(known.partitionIDs, partitionID)
		return !isKnown
	})
}

package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

// A shard has two roles in transactions, which package transaction drives. It stores the registry of its
// transactional IDs, and it is the participant for the offsets of its groups. Both need version.Transactions.

const (
	pendingOverheadBytes = 16
	// maxTransactionGroupCount bounds the groups of one shard whose offsets one transaction commits.
	maxTransactionGroupCount = 256
)

// EncodeRegistryCommand returns the command of a shard that has the result of registry.Registry.Apply.
func EncodeRegistryCommand(change registry.Command, now time.Time) []byte {
	return command{Registry: &change}.encode(now)
}

// EncodeMarker returns the command that applies or drops the pending offsets of a transaction. It may be repeated, and never fails.
func EncodeMarker(marker participant.Marker, now time.Time) []byte {
	return command{Marker: &marker}.encode(now)
}

// GetRegistry returns the transactional IDs of the shard. Restore replaces them.
func (m *Machine) GetRegistry() *registry.Registry { return m.registry }

// ListOpenTransactions returns those that have committed offsets. The result is valid until the next command.
func (m *Machine) ListOpenTransactions() []participant.Entry { return m.transactions.Open }

// pendingOffset takes effect if the open transaction of its producer commits.
type pendingOffset struct {
	_          struct{} `cbor:",toarray"`
	ProducerID int64
	Offset     Offset
}

func (p *pendingOffset) getSizeBytes() int { return pendingOverheadBytes + p.Offset.getSizeBytes() }

func (m *Machine) applyTransactionalCommit(r *Request, unixMillis int64) error {
	begun := *r.Transaction
	if err := m.transactions.Begin(begun, unixMillis, func(ended participant.Entry) { m.finishOffsets(ended.ProducerID, false, unixMillis) }); err != nil {
		return err
	}
	names := m.pendingGroups[begun.ProducerID]
	index, isListed := slices.BinarySearch(names, r.Group)
	if !isListed && len(names) >= maxTransactionGroupCount {
		return fmt.Errorf("%w: the transaction has offsets of %d groups in the shard", ErrLimitExceeded, len(names))
	}
	err := m.changeGroup(r.Group, unixMillis, m.getReservedBytes(r), m.limitToShare(r, func(g *group, freeBytes int) error {
		return g.addPending(r.Sender, begun.ProducerID, r.CommitOffsets.Offsets, freeBytes)
	}))
	if err == nil && !isListed {
		m.pendingGroups[begun.ProducerID] = slices.Insert(names, index, r.Group)
	}
	return err
}

func (m *Machine) applyMarker(marker participant.Marker, unixMillis int64) {
	m.transactions.End(marker, unixMillis, func(ended participant.Entry, isCommit bool) { m.finishOffsets(ended.ProducerID, isCommit, unixMillis) })
}

func (m *Machine) finishOffsets(producerID int64, isCommit bool, unixMillis int64) {
	for _, name := range m.pendingGroups[producerID] {
		if g, _ := m.getGroup(name); slices.ContainsFunc(g.Pending, func(p pendingOffset) bool { return p.ProducerID == producerID }) {
			_ = m.changeGroup(name, unixMillis, 0, func(g *group, _ int) error { // the change returns no error
				g.finishPending(producerID, isCommit)
				return nil
			})
		}
	}
	delete(m.pendingGroups, producerID)
}

// listPendingGroups returns a copy of the values of m.pendingGroups, parallel to the open transactions.
func (m *Machine) listPendingGroups() (names [][]string) {
	for _, open := range m.transactions.Open {
		names = append(names, slices.Clone(m.pendingGroups[open.ProducerID]))
	}
	return names
}

// addPending checks the member and the generation only if the producer names them (KIP-447). Unlike a plain commit it
// accepts StateSyncing: the producer is no member, and a generation that has ended is refused anyway.
func (g *group) addPending(sender Sender, producerID int64, offsets []Offset, freeBytes int) error {
	var err error
	if isMember := sender.MemberID != "" || sender.Generation >= 0; isMember && g.hasConsumers() {
		err = g.checkConsumerCommit(sender, offsets)
	} else if isMember {
		err = g.checkSender(sender)
	}
	if err != nil {
		return err
	}
	offsets = sortCommit(offsets)
	pending := slices.DeleteFunc(slices.Clone(g.Pending), func(p pendingOffset) bool {
		_, isReplaced := SearchOffsets(offsets, p.Offset.PartitionID)
		return isReplaced && p.ProducerID == producerID
	})
	for _, offset := range offsets {
		pending = append(pending, pendingOffset{ProducerID: producerID, Offset: offset})
	}
	if err := checkSize("commit", sumSizes(pending, (*pendingOffset).getSizeBytes)-g.pendingBytes, freeBytes); err != nil {
		return err
	}
	g.setPending(pending)
	return nil
}

// finishPending drops the pending offsets of a producer. If it commits them, it also drops those that were written before them.
func (g *group) finishPending(producerID int64, isCommit bool) {
	var kept []pendingOffset
	var committed []Offset
	isCommitted := map[identity.GroupID]bool{}
	for _, p := range slices.Backward(g.Pending) {
		switch {
		case p.ProducerID == producerID && isCommit:
			committed, isCommitted[p.Offset.PartitionID] = append(committed, p.Offset), true
		case p.ProducerID != producerID && !isCommitted[p.Offset.PartitionID]:
			kept = append(kept, p)
		}
	}
	slices.Reverse(kept)
	g.setPending(kept)
	g.storeOffsets(sortCommit(committed))
}

// dropPending lets a plain change of the partitions for which isChanged holds win over the transactions that precede it.
func (g *group) dropPending(isChanged func(Offset) bool) {
	if len(g.Pending) > 0 {
		g.setPending(slices.DeleteFunc(slices.Clone(g.Pending), func(p pendingOffset) bool { return isChanged(p.Offset) }))
	}
}

func (g *group) setPending(pending []pendingOffset) {
	g.Pending, g.pendingBytes = pending, sumSizes(pending, (*pendingOffset).getSizeBytes)
}

// listUnstable returns the sorted partitions that have a pending offset and that fetch selects. It follows selectOffsets.
func (g *group) listUnstable(fetch *FetchOffsets) (partitionIDs []identity.GroupID) {
	for _, p := range g.Pending {
		if _, isSelected := slices.BinarySearch(fetch.PartitionIDs, p.Offset.PartitionID); isSelected || fetch.IncludesAll {
			partitionIDs = append(partitionIDs, p.Offset.PartitionID)
		}
	}
	slices.Sort(partitionIDs)
	return slices.Compact(partitionIDs)
}

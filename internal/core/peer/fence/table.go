package fence

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	// maxTableBytes bounds the reservations before the newest. Beyond it the oldest are revoked.
	maxTableBytes = 2 << 20
	// The memory of a reservation is these two and its Scope.Subject.
	reservationOverheadBytes = 128
	partBytes                = 8
)

// ErrInvalidTicket marks a request that had no effect, because its ticket was revoked, has
// expired, was redeemed before or is from another term.
var ErrInvalidTicket = errcode.NewRetryable("invalid_ticket", "the ticket is no longer valid")

// Ticket names one reservation. The zero Ticket is that of a request without one.
type Ticket struct {
	Term     raft.Term `cbor:"1,keyasint"`
	Sequence uint64    `cbor:"2,keyasint"`
}

// Scope is the state that a request changes.
type Scope struct {
	// Subject is a name, such as that of a consumer group.
	Subject string `cbor:"1,keyasint"`
	// Parts is sorted, and narrows the scope to these parts of Subject. Empty means all of it.
	Parts []uint64 `cbor:"2,keyasint,omitempty"`
	// HasPriority marks the reservation of a request that has lost a ticket. See Table.MustWait.
	HasPriority bool `cbor:"3,keyasint,omitempty"`
}

func (s Scope) overlaps(other Scope) bool {
	isShared := func(part uint64) bool {
		_, isFound := slices.BinarySearch(other.Parts, part)
		return isFound
	}
	return s.Subject == other.Subject && (len(s.Parts) == 0 || len(other.Parts) == 0 || slices.ContainsFunc(s.Parts, isShared))
}

type reservation struct {
	ticket    Ticket
	scope     Scope
	expiresAt time.Time
}

func (r *reservation) getSizeBytes() int {
	return reservationOverheadBytes + len(r.scope.Subject) + partBytes*len(r.scope.Parts)
}

// Table holds the valid tickets of one leader in one term.
type Table struct {
	lifetime     time.Duration
	lastTicket   Ticket
	reservations []*reservation // oldest first
	sizeBytes    int            // the sum over reservations
}

// NewTable returns a table whose tickets expire after lifetime, which must exceed a round trip.
func NewTable(term raft.Term, lifetime time.Duration) *Table {
	return &Table{lifetime: lifetime, lastTicket: Ticket{Term: term}}
}

// ReserveTicket returns the ticket for one request that changes scope.
func (t *Table) ReserveTicket(scope Scope, now time.Time) Ticket {
	for len(t.reservations) > 0 && (t.sizeBytes > maxTableBytes || now.After(t.reservations[0].expiresAt)) {
		t.removeReservation(0)
	}
	t.lastTicket.Sequence++
	added := &reservation{ticket: t.lastTicket, scope: scope, expiresAt: now.Add(t.lifetime)}
	t.reservations = append(t.reservations, added)
	t.sizeBytes += added.getSizeBytes()
	return added.ticket
}

// MustWait reports whether redeeming ticket would revoke a valid ticket with priority. A leader
// withholds ticket meanwhile, or a nearby client could revoke every ticket of a distant one.
func (t *Table) MustWait(ticket Ticket, scope Scope, now time.Time) bool {
	return slices.ContainsFunc(t.reservations, func(r *reservation) bool {
		return r.scope.HasPriority && r.ticket.Sequence < ticket.Sequence && !now.After(r.expiresAt) && r.scope.overlaps(scope)
	})
}

// RedeemTicket returns nil at most once for a reserved ticket, and always for the zero Ticket.
// Requests must enter the log in the order in which their tickets were redeemed.
func (t *Table) RedeemTicket(ticket Ticket, now time.Time) error {
	if ticket == (Ticket{}) {
		return nil
	}
	index, err := t.findReservation(ticket, now)
	if err != nil {
		return err
	}
	scope := t.reservations[index].scope
	t.removeReservation(index)
	t.RevokeEarlierTickets(ticket, scope)
	return nil
}

// RevokeEarlierTickets revokes the tickets before ticket that overlap scope.
func (t *Table) RevokeEarlierTickets(ticket Ticket, scope Scope) {
	earlierCount, _ := slices.BinarySearchFunc(t.reservations, ticket.Sequence, func(r *reservation, sequence uint64) int {
		return cmp.Compare(r.ticket.Sequence, sequence)
	})
	for index := earlierCount - 1; index >= 0; index-- {
		if t.reservations[index].scope.overlaps(scope) {
			t.removeReservation(index)
		}
	}
}

// ReleaseTicket ends ticket, and with it its priority, and revokes no other.
func (t *Table) ReleaseTicket(ticket Ticket, now time.Time) {
	if index, err := t.findReservation(ticket, now); err == nil {
		t.removeReservation(index)
	}
}

// ExtendTicket keeps a valid ticket from expiring for duration, in which the leader prepares
// the proposal. A later request can still revoke it.
func (t *Table) ExtendTicket(ticket Ticket, now time.Time, duration time.Duration) error {
	if ticket == (Ticket{}) {
		return nil
	}
	index, err := t.findReservation(ticket, now)
	if err == nil {
		t.reservations[index].expiresAt = now.Add(duration)
	}
	return err
}

func (t *Table) findReservation(ticket Ticket, now time.Time) (index int, err error) {
	index = slices.IndexFunc(t.reservations, func(r *reservation) bool { return r.ticket == ticket })
	if index < 0 || now.After(t.reservations[index].expiresAt) {
		return 0, fmt.Errorf("redeem ticket %d of term %d in term %d: %w", ticket.Sequence, ticket.Term, t.lastTicket.Term, ErrInvalidTicket)
	}
	return index, nil
}

func (t *Table) removeReservation(index int) {
	t.sizeBytes -= t.reservations[index].getSizeBytes()
	t.reservations = slices.Delete(t.reservations, index, index+1)
}

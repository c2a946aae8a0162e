// Package fence keeps a forwarded request from taking effect after a later request of its client.
//
// A client abandons a request when it gets an error or closes its connection, and may then
// continue through another node while the first request is still on its way to the leader.
// A node therefore forwards a change in three steps, which Call.Start runs:
//
//  1. It reserves a Ticket in the leader's Table.
//  2. It checks that the client still waits.
//  3. It sends the request with the ticket. The leader redeems the ticket before it proposes
//     the request, and thereby revokes the earlier tickets whose Scope overlaps.
//
// By step 2, the ticket of a request that is sent was reserved before the client abandoned it,
// and so before the ticket of any later request. It is either redeemed first or revoked. No
// step compares clocks, and no state is replicated, because a ticket ends with its leader's term.
//
// The package performs no I/O, reads no clock and is not safe for concurrent use.
package fence

import (
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// ErrAbandoned ends a request whose client has stopped waiting.
var ErrAbandoned = fmt.Errorf("the request timed out or was abandoned before it took effect: %w", errcode.ErrUnavailable)

// Call is one request on the node that has its client.
type Call[Response any] struct {
	// ReserveTicket calls Table.ReserveTicket on the leader.
	ReserveTicket func(done func(Ticket, error))
	// IsAbandoned reports whether the client has stopped waiting. It must become true within
	// a bounded time, because nothing else ends the repetitions after ErrInvalidTicket.
	IsAbandoned func() bool
	// SendRequest has the leader redeem the ticket and execute the request.
	SendRequest func(ticket Ticket, done func(Response, error))
}

// Start calls done once, with the outcome of SendRequest or with an error after which the
// request has no effect.
func (c Call[Response]) Start(done func(Response, error)) {
	var noResponse Response
	c.ReserveTicket(func(ticket Ticket, err error) {
		switch {
		case errors.Is(err, errcode.ErrUnknownOutcome): // not wrapped, because only the reservation is in doubt
			done(noResponse, fmt.Errorf("reserve a ticket: %s: %w", err.Error(), errcode.ErrUnavailable))
		case err != nil && !errors.Is(err, transport.ErrUnknownMethod): // a release without tickets accepts the zero Ticket
			done(noResponse, err)
		case c.IsAbandoned():
			done(noResponse, ErrAbandoned)
		default:
			c.SendRequest(ticket, func(response Response, err error) {
				if errors.Is(err, ErrInvalidTicket) {
					c.Start(done)
					return
				}
				done(response, err)
			})
		}
	})
}

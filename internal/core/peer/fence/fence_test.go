package fence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const testLifetime = time.Second

var (
	testTime  = time.Unix(1_800_000_000, 0)
	testScope = Scope{Subject: "billing", Parts: []uint64{1, 3}}
)

func TestRedeemingRevokesOnlyEarlierOverlappingTickets(t *testing.T) {
	for name, test := range map[string]struct {
		scope    Scope
		expected error
	}{
		"shared part":   {Scope{Subject: "billing", Parts: []uint64{2, 3}}, ErrInvalidTicket},
		"whole subject": {Scope{Subject: "billing"}, ErrInvalidTicket},
		"other parts":   {Scope{Subject: "billing", Parts: []uint64{2, 4}}, nil},
		"other subject": {Scope{Subject: "audit"}, nil},
	} {
		for _, scopes := range [][2]Scope{{testScope, test.scope}, {test.scope, testScope}} {
			table := NewTable(1, testLifetime)
			earlier, redeemed, later := table.ReserveTicket(scopes[0], testTime), table.ReserveTicket(scopes[1], testTime), table.ReserveTicket(scopes[0], testTime)
			require.NoError(t, table.RedeemTicket(redeemed, testTime), name)
			require.ErrorIs(t, table.RedeemTicket(earlier, testTime), test.expected, name)
			require.NoError(t, table.RedeemTicket(later, testTime), name)
			require.Zero(t, table.sizeBytes, name)
		}
	}
}

func TestTicketIsValidOnceWithinItsTermAndLifetime(t *testing.T) {
	table, successor := NewTable(1, testLifetime), NewTable(2, testLifetime)
	ticket := table.ReserveTicket(testScope, testTime)
	successor.ReserveTicket(testScope, testTime)
	require.ErrorIs(t, successor.RedeemTicket(ticket, testTime), ErrInvalidTicket)
	require.ErrorIs(t, table.RedeemTicket(ticket, testTime.Add(2*testLifetime)), ErrInvalidTicket)
	require.NoError(t, table.RedeemTicket(ticket, testTime))
	require.ErrorIs(t, table.RedeemTicket(ticket, testTime), ErrInvalidTicket)
	require.NoError(t, table.RedeemTicket(Ticket{}, testTime))
}

func TestUnredeemedTicketsAreBounded(t *testing.T) {
	table, scope := NewTable(1, testLifetime), Scope{Parts: make([]uint64, maxTableBytes/partBytes/4)}
	for range 100 {
		table.ReserveTicket(scope, testTime)
	}
	require.Len(t, table.reservations, 4)
	table.ReserveTicket(scope, testTime.Add(2*testLifetime))
	require.Len(t, table.reservations, 1)
}

func TestCallSendsOnlyWhileItsClientWaits(t *testing.T) {
	for name, test := range map[string]struct {
		reservationErr, requestErr, expectedErr error
		expectedSendCount                       int
	}{
		"success":                 {expectedSendCount: 1},
		"release without tickets": {reservationErr: transport.ErrUnknownMethod, expectedSendCount: 1},
		"lost reservation":        {reservationErr: errcode.ErrUnknownOutcome, expectedErr: errcode.ErrUnavailable},
		"lost request":            {requestErr: errcode.ErrUnknownOutcome, expectedErr: errcode.ErrUnknownOutcome, expectedSendCount: 1},
		"revoked until abandoned": {requestErr: ErrInvalidTicket, expectedErr: errcode.ErrUnavailable, expectedSendCount: 2},
	} {
		var reservationCount, sendCount int
		var actualErrs []error
		Call[struct{}]{
			ReserveTicket: func(done func(Ticket, error)) {
				reservationCount++
				done(Ticket{}, test.reservationErr)
			},
			IsAbandoned: func() bool { return reservationCount > 2 },
			SendRequest: func(_ Ticket, done func(struct{}, error)) {
				sendCount++
				done(struct{}{}, test.requestErr)
			},
		}.Start(func(_ struct{}, err error) { actualErrs = append(actualErrs, err) })
		require.Len(t, actualErrs, 1, name)
		require.ErrorIs(t, actualErrs[0], test.expectedErr, name)
		require.Equal(t, test.expectedSendCount, sendCount, name)
	}
}

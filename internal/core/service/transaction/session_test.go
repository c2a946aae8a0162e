package transaction

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

func newTestCall(session *Session, id string, position int64) *Call {
	return &Call{ID: id, Producer: registry.Producer{ID: 9}, Session: session, Position: position, GetReceivedPosition: func() int64 { return 100 }}
}

func TestRequestThatArrivedBeforeTheResponseCannotUseItsNumber(t *testing.T) {
	session := &Session{}
	first := newTestCall(session, "orders", 0)
	first.recordTransaction(first.describeTransaction(2, 7), nil)
	require.Zero(t, newTestCall(session, "orders", 99).getExpectedNumber())
	later := newTestCall(session, "orders", 100)
	require.EqualValues(t, 7, later.getExpectedNumber())
	later.Producer.Epoch++
	require.Zero(t, later.getExpectedNumber())
}

func TestSessionKnowsOnlyTheRegisteredPartitionsOfRecentIDs(t *testing.T) {
	session := &Session{}
	for index := range maxSessionIDCount + 1 {
		call := newTestCall(session, fmt.Sprint(index), 0)
		call.recordTransaction(call.describeTransaction(2, 7), []identity.GroupID{5, 3})
	}
	for _, test := range []struct {
		id           string
		partitionIDs []identity.GroupID
		isFound      bool
	}{{"1", []identity.GroupID{3, 5}, true}, {"1", []identity.GroupID{3, 4}, false}, {"0", []identity.GroupID{3}, false}} {
		_, isFound := newTestCall(session, test.id, 0).FindRegistration(test.partitionIDs)
		require.Equal(t, test.isFound, isFound, "%+v", test)
	}
}

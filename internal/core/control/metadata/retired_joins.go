package metadata

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// maxRetiredJoinCount bounds View.retiredJoins, as does the number of nodes. The oldest element is dropped first.
const maxRetiredJoinCount = 32

// RetiredJoin is the result of a Join whose node was retired and may not have received its NodeID.
type RetiredJoin struct {
	_           struct{} `cbor:",toarray"`
	TokenPrefix [8]byte
	NodeID      identity.NodeID
}

// FindRetiredJoin returns the retired NodeID that a Join with token has created, or 0.
func (v *View) FindRetiredJoin(token identity.Token) identity.NodeID {
	for _, join := range v.retiredJoins {
		if join.TokenPrefix == [8]byte(token[:]) {
			return join.NodeID
		}
	}
	return 0
}

func (t *transaction) recordRetiredJoin(node Node) {
	kept := t.retiredJoins[max(0, len(t.retiredJoins)+1-min(maxRetiredJoinCount, t.CountNodes())):]
	t.retiredJoins = append(slices.Clone(kept), RetiredJoin{TokenPrefix: [8]byte(node.JoinToken[:]), NodeID: node.ID})
}

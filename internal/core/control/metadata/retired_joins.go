package metadata

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// maxRetiredJoinCount bounds View.retiredJoins. The oldest element is dropped first.
const maxRetiredJoinCount = 32

// RetiredJoin is the result of a Join whose node was retired and may not have received its NodeID.
type RetiredJoin struct {
	Token  identity.Token  `cbor:"1,keyasint"`
	NodeID identity.NodeID `cbor:"2,keyasint"`
}

// FindRetiredJoin returns the retired NodeID that a Join with token has created, or 0.
func (v *View) FindRetiredJoin(token identity.Token) identity.NodeID {
	for _, join := range v.retiredJoins {
		if join.Token == token {
			return join.NodeID
		}
	}
	return 0
}

func (t *transaction) recordRetiredJoin(node Node) {
	kept := t.retiredJoins[max(0, len(t.retiredJoins)+1-maxRetiredJoinCount):]
	t.retiredJoins = append(slices.Clone(kept), RetiredJoin{Token: node.JoinToken, NodeID: node.ID})
}

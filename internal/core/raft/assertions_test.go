package raft

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicaPanicsBeforeItsTermOrCommitIndexDecreases(t *testing.T) {
	for expected, violate := range map[string]func(*Group){
		"new term: expected at least 3, actual 1":                      func(g *Group) { g.enterTerm(1) },
		"new term: expected at least 3, actual 2":                      func(g *Group) { g.enterTerm(2) },
		"commit index: expected at least 2, actual 1":                  func(g *Group) { g.commitIndex-- },
		"last index: expected at least 3, actual 2":                    func(g *Group) { g.commitIndex++ },
		"last index after a truncation: expected at least 2, actual 1": func(g *Group) { g.truncateLog(1) },
	} {
		c := newIdleCluster(t, 3)
		g := c.nodes[1].group
		require.PanicsWithValue(t, fmt.Sprintf("replica 2 of group %d: %s", g.config.GroupID, expected), func() {
			violate(g)
			g.TakeOutput(c.Now(), &Output{})
		})
	}
}

package raft

import "fmt"

// assertAtLeast panics if a term or index is below its minimum. The assertions stay enabled in
// production, because a replica that stopped is harmless, and one that went back can vote twice
// or lose committed entries. The generation is part of the term, so they cover it too.
func assertAtLeast[T Term | Index](g *Group, name string, minimum, actual T) {
	if actual < minimum {
		panic(fmt.Sprintf("replica %d of group %d: %s: expected at least %d, actual %d",
			g.config.Self.ReplicaID, g.config.GroupID, name, minimum, actual))
	}
}

package placement

// minFilledFraction of the mean replica count of its zone separates a node that refills from one that is balanced.
const minFilledFraction = 0.8

// markRefillingNodes sets node.isRefilling. Open moves store the result, so it outlasts the condition that caused it.
func (p *planner) markRefillingNodes() {
	type tally struct{ nodeCount, replicaCount int }
	tallies := map[*zone]tally{}
	for _, n := range p.nodes {
		if len(n.groups) > 0 {
			tallies[n.zone] = tally{tallies[n.zone].nodeCount + 1, tallies[n.zone].replicaCount + len(n.groups)}
		}
	}
	for _, n := range p.nodes {
		total := tallies[n.zone]
		n.isRefilling = float64(len(n.groups)*total.nodeCount) <= minFilledFraction*float64(total.replicaCount)
	}
	for _, g := range p.groups {
		if g.learner != nil && g.row.IsRefill {
			g.learner.isRefilling = true
		}
	}
}

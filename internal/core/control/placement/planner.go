package placement

// PlanChanges returns the next step toward a balanced cluster.
//
// Planning converges. Apart from the moves that operators and failures require, each
// change strictly improves one of these measures and worsens no earlier one: zone
// spread, then the variance over nodes of replicas within each topic, all replicas, bytes or write load,
// leaders within each topic, all leaders and leader load.
// The exceptions are nodes that are nearly full, are strained or lead a hot partition. They shed
// replicas or leaders above one threshold, and accept them only below a lower one.
func PlanChanges(input Input) Plan {
	model := newClusterModel(input)
	builder, required, leaders, replicas := &model.builder, newRequiredPlanner(model), leaderPlanner{model}, newBalancer(model)
	assignments := newAssignmentPlanner(model)
	required.retireNodes()
	newCreator(model).replaceCreatingGroups()
	successionPlanner{model}.planSuccessions()
	leaders.evacuateLeaders() // the new leaders determine which targets add no follower
	required.planRequiredMoves()
	assignments.planAssignedChanges()
	if !input.View.Settings.IsRebalancing {
		leaders.evacuateLeaders()
		leaders.emitLeaders()
		return builder.plan
	}
	replicas.relieveDisks()
	assignments.pinAssignedGroups()
	replicas.spreadZones()
	// Balancing before a backlog has its targets would fill the same nodes twice.
	if !builder.hasBacklog {
		replicas.restoreCopysets()
		replicas.balanceReplicaCounts()
		replicas.balanceTopics()
	}
	if !builder.hasOpenMoves && !model.hasUnknownLoad {
		replicas.balanceReplicaWeights()
	}
	leaders.evacuateLeaders()
	leaders.relieveStrainedLeaders()
	leaders.balanceLeaderCounts()
	if !model.hasUnknownLoad {
		leaders.balanceLeaderLoad()
		leaders.relieveHotLeaders()
	}
	leaders.emitLeaders()
	builder.plan.UnfilledNodeIDs = model.listUnfilledNodes()
	return builder.plan
}

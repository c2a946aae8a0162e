package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

// newLogger returns a logger whose times are simulated seconds.
func newLogger(simulator *schedtest.Simulator, output io.Writer) *slog.Logger {
	if output == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, fmt.Sprintf("%.4f", simulator.GetElapsed().Seconds()))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}))
}

// logClusterState describes every node, group and replica after a violation.
func (s *simulation) logClusterState() {
	if s.view == nil {
		return
	}
	for node := range s.view.Nodes() {
		logger := s.logger.With("node_id", node.ID, "name", node.Name, "state", node.State)
		if m := s.findMachine(node.ID); m != nil && m.isRunning() {
			logger = logger.With("host", m.hostName, "agent", m.process.Agent.GetStats(), "catch_up", m.process.CatchUp.GetStats())
		}
		logger.Info("final node")
	}
	for group := range s.view.Groups() {
		s.logger.Info("final group", "view_version", s.view.Version, "row", group)
		for member := range group.Members() {
			if r := s.replicas[member.ReplicaID]; r != nil {
				g := r.group
				s.logger.Info("final replica", "group", group.ID, "member", member, "is_running", !r.process.hasEnded,
					"role", g.GetRole(), "term", g.GetTerm(), "leader", g.GetLeader(), "is_recovering", g.IsRecovering(),
					"commit_index", g.GetCommitIndex(), "last_index", g.GetLastIndex(),
					"configuration", g.GetConfiguration(), "followers", slices.Collect(g.Followers()))
			}
		}
	}
}

package cluster

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// ErrUpgradeIncomplete marks a member that is not known to support the next cluster version.
var ErrUpgradeIncomplete = errcode.New("upgrade_incomplete", "not all nodes are upgraded")

var releaseMethod = transport.Method[struct{}, Release]{Name: "cluster.release"}

// Release describes the binary that a node runs.
type Release struct {
	Name     string        `cbor:"1,keyasint"`
	Versions version.Range `cbor:"2,keyasint"`
}

// ReleaseSurvey is the result of asking every node of View for its Release.
type ReleaseSurvey struct {
	View *metadata.View
	// Releases has the nodes that answered.
	Releases map[identity.NodeID]Release
}

// SurveyReleases asks every live member for its release.
func (a *Agent) SurveyReleases(done func(ReleaseSurvey, error)) {
	a.SyncView(func(view *metadata.View, err error) {
		if err != nil {
			done(ReleaseSurvey{}, err)
			return
		}
		// A paused node would delay the survey by linkCallTimeout.
		nodeIDs := slices.DeleteFunc(view.ListNodeIDs(), func(nodeID identity.NodeID) bool { return !a.IsLive(nodeID) })
		releaseMethod.CallAll(a.config.Transport, nodeIDs, struct{}{}, linkCallTimeout, func(releases map[identity.NodeID]Release) {
			done(ReleaseSurvey{View: view, Releases: releases}, nil)
		})
	})
}

// FinalizeUpgrade activates the highest cluster version of any member. The error wraps
// ErrUpgradeIncomplete unless every member answers and supports that version. A node
// that is downgraded after its answer, while the client waits, stops when it learns of the activation.
// isAbandoned is controller.Request.IsAbandoned.
func (a *Agent) FinalizeUpgrade(isAbandoned func() bool, done func(ReleaseSurvey, error)) {
	a.SurveyReleases(func(survey ReleaseSurvey, err error) {
		if err == nil {
			err = survey.CheckComplete()
		}
		if err != nil {
			done(survey, err)
			return
		}
		activation := metadata.ActivateVersion{Version: survey.GetHighestVersion(), LastNodeID: survey.View.LastNodeID}
		a.Submit(controller.Request{ActivateVersion: &activation, IsAbandoned: isAbandoned}, func(view *metadata.View, err error) {
			survey.View = view
			done(survey, err)
		})
	})
}

// GetHighestVersion returns the highest cluster version that any node supports.
func (s ReleaseSurvey) GetHighestVersion() version.Number {
	highest := s.View.ClusterVersion
	for _, release := range s.Releases {
		highest = max(highest, release.Versions.Max)
	}
	return highest
}

// CheckComplete returns nil if every node supports the highest version.
func (s ReleaseSurvey) CheckComplete() error {
	highest := s.GetHighestVersion()
	for node := range s.View.Nodes() {
		switch release, hasAnswered := s.Releases[node.ID]; {
		case !hasAnswered:
			return fmt.Errorf("%w: node %q did not answer; start it, or run `churnlog node remove %s --node-id %d --wait`",
				ErrUpgradeIncomplete, node.Name, node.Name, node.ID)
		case release.Versions.Max < highest:
			return fmt.Errorf("%w: node %q runs release %s, which does not support cluster version %d; upgrade it",
				ErrUpgradeIncomplete, node.Name, release.Name, highest)
		}
	}
	return nil
}

func (a *Agent) describeRelease(_ identity.NodeID, _ struct{}, respond func(Release, error)) {
	respond(Release{Name: version.GetRelease(), Versions: a.config.Versions}, nil)
}

// publishView makes view the current one and reports true, or stops a node that does not
// support its cluster version or that it supersedes.
func (a *Agent) publishView(view *metadata.View) bool {
	if err := a.config.Versions.Check(view.ClusterVersion); err != nil {
		a.fail(fmt.Errorf("run release %s: %w", version.GetRelease(), err))
		return false
	}
	if a.guard.HandleView(view); a.isStopped {
		return false
	}
	a.config.Transport.SetMinVersion(view.ClusterVersion)
	a.viewPublishedAt = a.now()
	a.crashCheck.recordChange()
	if previous := a.view.Swap(view); previous == nil || previous.Settings != view.Settings {
		a.config.OnSettings(view.Settings)
	}
	a.config.OnView(view)
	a.replaceObsoleteSoleCommit()
	return true
}

// GetMaxVersion returns the highest cluster version that this node supports.
func (a *Agent) GetMaxVersion() version.Number { return a.config.Versions.Max }

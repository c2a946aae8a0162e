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

// upgrader compares the releases of the members, and activates a cluster version.
type upgrader struct {
	config   *Config
	isLive   func(identity.NodeID) bool
	syncView func(done func(*metadata.View, error))
	submit   func(controller.Request, func(*metadata.View, error))
}

// SurveyReleases asks every live member for its release.
func (u *upgrader) SurveyReleases(done func(ReleaseSurvey, error)) {
	u.syncView(func(view *metadata.View, err error) {
		if err != nil {
			done(ReleaseSurvey{}, err)
			return
		}
		// A paused node would delay the survey by linkCallTimeout.
		nodeIDs := slices.DeleteFunc(view.ListNodeIDs(), func(nodeID identity.NodeID) bool { return !u.isLive(nodeID) })
		releaseMethod.CallAll(u.config.Transport, nodeIDs, struct{}{}, linkCallTimeout, func(releases map[identity.NodeID]Release) {
			done(ReleaseSurvey{View: view, Releases: releases}, nil)
		})
	})
}

// FinalizeUpgrade activates the highest cluster version of any member. The error wraps
// ErrUpgradeIncomplete unless every member answers and supports that version. A node
// that is downgraded after its answer, while the client waits, stops when it learns of the activation.
// isAbandoned is controller.Request.IsAbandoned.
func (u *upgrader) FinalizeUpgrade(isAbandoned func() bool, done func(ReleaseSurvey, error)) {
	u.SurveyReleases(func(survey ReleaseSurvey, err error) {
		if err == nil {
			err = survey.CheckComplete()
		}
		if err != nil {
			done(survey, err)
			return
		}
		activation := metadata.ActivateVersion{Version: survey.GetHighestVersion(), LastNodeID: survey.View.LastNodeID}
		u.submit(controller.Request{ActivateVersion: &activation, IsAbandoned: isAbandoned}, func(view *metadata.View, err error) {
			survey.View = view
			done(survey, err)
		})
	})
}

func (u *upgrader) describeRelease(_ identity.NodeID, _ struct{}, respond func(Release, error)) {
	respond(Release{Name: version.GetRelease(), Versions: u.config.Versions}, nil)
}

// GetMaxVersion returns the highest cluster version that this node supports.
func (u *upgrader) GetMaxVersion() version.Number { return u.config.Versions.Max }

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

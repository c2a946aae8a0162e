package transaction

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

const (
	// maxCompletionWait is how long a request waits for the participants. It is below callTimeout.
	maxCompletionWait = 3 * time.Second
	// The delay before a marker is sent again doubles within this range.
	minMarkerRetryDelay = 10 * time.Millisecond
	maxMarkerRetryDelay = 500 * time.Millisecond
)

var errCompleting = fmt.Errorf("a participant has not applied the decision within %s: %w", maxCompletionWait, registry.ErrConcurrent)

// completion sends the decision about one transaction to its participants, until all have applied it.
type completion struct {
	config *Config
	stats  *Stats
	marker participant.Marker
	// pendingCount is the number of participants that have not applied marker.
	pendingCount int
	// isFinished is set with err, which is nil unless the term has ended first.
	isFinished bool
	err        error

	// waiters all end when waitTimer fires.
	waiters   []func(error)
	waitTimer sched.Timer
}

// startCompletion sends the markers in a later task.
func startCompletion(config *Config, stats *Stats, marker participant.Marker, partitionIDs, shardIDs []identity.GroupID) *completion {
	c := &completion{config: config, stats: stats, marker: marker, pendingCount: len(partitionIDs) + len(shardIDs) + 1}
	config.Loop.Post(func() {
		command := partition.EncodeMarker(marker, config.Clock.GetCommandTime())
		for _, partitionID := range partitionIDs {
			c.sendUntilApplied(partitionID, minMarkerRetryDelay, func(done func(error)) {
				proposal := &replica.Proposal{GroupID: partitionID, Command: command, IgnoresDiskLimit: true}
				config.Router.Propose([]*replica.Proposal{proposal}, quorumTimeout, func() { done(cmp.Or(proposal.Err, proposal.Result.Err)) })
			})
		}
		for _, shardID := range shardIDs {
			c.sendUntilApplied(shardID, minMarkerRetryDelay, func(done func(error)) {
				executeMethod.Call(config.Router, shardID, request{Marker: &marker}, callTimeout, func(_ response, err error) { done(err) })
			})
		}
		c.finishParticipant()
	})
	return c
}

// sendUntilApplied treats a partition of a deleted topic as one that has applied the marker.
func (c *completion) sendUntilApplied(groupID identity.GroupID, retryDelay time.Duration, send func(done func(error))) {
	switch {
	case c.isFinished:
	case c.config.Agent.GetView().IsGroupRetired(groupID):
		c.finishParticipant()
	default:
		send(func(err error) {
			if err == nil || errors.Is(err, partition.ErrSealed) {
				c.finishParticipant()
			} else if !c.isFinished {
				c.config.Loop.PostAfter(retryDelay, func() { c.sendUntilApplied(groupID, min(2*retryDelay, maxMarkerRetryDelay), send) })
			}
		})
	}
}

func (c *completion) finishParticipant() {
	if c.pendingCount--; c.pendingCount > 0 || c.isFinished {
		return
	}
	if c.marker.IsCommit {
		c.stats.CommittedCount++
	} else {
		c.stats.AbortedCount++
	}
	c.finish(nil)
}

func (c *completion) isComplete() bool { return c.isFinished && c.err == nil }

// finish has an effect once.
func (c *completion) finish(err error) {
	if !c.isFinished {
		c.isFinished, c.err = true, err
		c.answerWaiters(err)
	}
}

// addWaiter calls done once, within maxCompletionWait.
func (c *completion) addWaiter(done func(error)) {
	if c.isFinished {
		done(c.err)
		return
	}
	if c.waiters = append(c.waiters, done); len(c.waiters) == 1 {
		c.waitTimer = c.config.Loop.PostAfter(maxCompletionWait, func() { c.answerWaiters(errCompleting) })
	}
}

func (c *completion) answerWaiters(err error) {
	waiters := c.waiters
	if c.waiters = nil; len(waiters) > 0 {
		c.waitTimer.Stop()
	}
	for _, done := range waiters {
		done(err)
	}
}

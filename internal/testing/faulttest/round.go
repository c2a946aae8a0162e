package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// roundDuration is the time during which a round starts faults.
	roundDuration = 10 * time.Second
	// roundTimeout lets the longest fault end, and an operation that it blocked converge.
	roundTimeout = roundDuration + 3*maxPeerDelay + convergenceTimeout
	// roundsPerExclusiveFault applies to each class that runs alone. It keeps most of a run for the overlapping faults.
	roundsPerExclusiveFault = 4
)

// maxStartDelays has the longest wait before a fault of each class. Churn is continuous,
// and the one disk fault starts at any time of the round.
var maxStartDelays = [classCount]time.Duration{
	classChurn:   300 * time.Millisecond,
	classNetwork: 3 * time.Second,
	classProcess: 4 * time.Second,
	classDisk:    roundDuration,
	classStore:   3 * time.Second,
}

// runRound injects overlapping faults, waits for their end, and requires recovery.
func (r *run) runRound(ctx context.Context, roundIndex int) error {
	random := rand.New(rand.NewPCG(r.config.Seed, uint64(roundIndex)))
	choices := r.chooseFaults(roundIndex)
	nodes := shuffleNodes(random, r.testbed.nodes)
	r.logger.Info("round started", "round", roundIndex, "churn_target", nodes[0].Name)

	faultCtx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	group, faultCtx := errgroup.WithContext(faultCtx)
	for class := range classLasting {
		template := injection{testbed: r.testbed, random: rand.New(rand.NewPCG(random.Uint64(), 0)), candidates: nodes, churnTarget: nodes[0]}
		if class == classDisk {
			template.candidates = nodes[1:] // only one class may end a node's incarnation
		}
		group.Go(func() error { return r.injectFaults(faultCtx, choices[class], template) })
	}
	group.Go(func() error { return r.runTopicClients(faultCtx, (*topicClient).changeTopic) })
	if err := group.Wait(); err != nil {
		return err
	}
	if err := errors.Join(r.testbed.checkRecovery(ctx), r.testbed.checkProcesses()); err != nil {
		return err
	}
	checkCtx, cancelCheck := context.WithTimeout(ctx, convergenceTimeout)
	defer cancelCheck()
	if err := r.runTopicClients(checkCtx, (*topicClient).checkStartOffsets); err != nil {
		return err
	}
	for _, node := range nodes {
		node.isDamaged.Store(false)
	}
	switch roundIndex % roundsPerExclusiveFault {
	case 0:
		return r.injectExclusiveFault(ctx, choices[classLasting], roundIndex, random)
	case 1:
		return r.injectExclusiveFault(ctx, choices[classCampaign], roundIndex, random)
	default:
		return nil
	}
}

// injectExclusiveFault runs one fault alone and requires recovery. The faults of choices take turns.
func (r *run) injectExclusiveFault(ctx context.Context, choices []fault, roundIndex int, random *rand.Rand) error {
	if len(choices) == 0 {
		return nil
	}
	fault := choices[(r.config.Seed+uint64(roundIndex/roundsPerExclusiveFault))%uint64(len(choices))]
	nodes := shuffleNodes(random, r.testbed.nodes)
	faultCtx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	if err := r.injectFault(faultCtx, fault, injection{testbed: r.testbed, random: random, candidates: nodes[1:], churnTarget: nodes[0]}); err != nil {
		return err
	}
	return errors.Join(r.testbed.checkRecovery(ctx), r.testbed.checkProcesses())
}

// chooseFaults returns the faults that a round may inject. The disk faults take turns.
func (r *run) chooseFaults(roundIndex int) (choices [classCount][]fault) {
	for _, fault := range faults {
		if slices.Contains(r.config.FaultNames, fault.name) {
			choices[fault.class] = append(choices[fault.class], fault)
		}
	}
	if r.config.HasRemoteStorage {
		choices[classStore] = storeFaults
	}
	// The turn after the last has no disk fault, so that no selection excludes reboots.
	diskFaults := choices[classDisk]
	turn := int((r.config.Seed + uint64(roundIndex)) % uint64(len(diskFaults)+1))
	choices[classDisk] = diskFaults[turn:min(turn+1, len(diskFaults))]
	if turn < len(diskFaults) && diskFaults[turn].losesVoter {
		choices[classProcess] = slices.DeleteFunc(choices[classProcess], func(f fault) bool { return f.needsAllVoters })
	}
	return choices
}

// injectFaults runs faults of one class, one after another, for roundDuration.
func (r *run) injectFaults(ctx context.Context, choices []fault, injection injection) error {
	endTime := time.Now().Add(roundDuration)
	for len(choices) > 0 {
		fault := choices[injection.random.IntN(len(choices))]
		startDelay := injection.chooseDuration(0, maxStartDelays[fault.class])
		if startDelay > time.Until(endTime) || !wakeup.Sleep(ctx, startDelay) {
			break
		}
		if err := r.injectFault(ctx, fault, injection); err != nil {
			return err
		}
		if fault.class == classDisk {
			break
		}
	}
	wakeup.Sleep(ctx, time.Until(endTime))
	return ctx.Err()
}

func (r *run) injectFault(ctx context.Context, fault fault, injection injection) error {
	injection.logger = r.logger.With("fault", fault.name)
	injection.logger.Info("fault started", "history_time", r.recorder.GetTime())
	r.countFault(fault.name)
	if err := fault.inject(&injection, ctx); err != nil {
		return fmt.Errorf("fault %s: %w", fault.name, err)
	}
	injection.logger.Info("fault ended")
	return nil
}

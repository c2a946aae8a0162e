package node

import (
	"context"
	"os"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/osfs"
	"github.com/churnlog/churnlog/internal/platform/tracing"
)

// newProbes runs on the loop. A probe is called 50 times a second, so none visits all replicas.
func newProbes(components *core.Core, fileSystem *osfs.PacedFS) map[stage.Activity]tracing.Probe {
	var groupChangeCount uint64
	components.Host.AddObserver(func(identity.GroupID) { groupChangeCount++ })
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	return map[stage.Activity]tracing.Probe{
		stage.CopyIn:  func() (uint64, bool) { return components.CatchUp.GetStats().ReceivedBytes, false },
		stage.CopyOut: func() (uint64, bool) { return components.CatchUp.GetStats().SentBytes, false },
		stage.Checkpoint: func() (uint64, bool) {
			stats := components.Store.GetStats()
			return uint64(stats.CheckpointCount), stats.RunningCheckpointCount > 0
		},
		stage.Deletion: fileSystem.ObserveRemovals,
		stage.Handover: func() (uint64, bool) { return groupChangeCount, false },
		stage.GarbageCollection: func() (uint64, bool) {
			metrics.Read(cycles)
			return cycles[0].Value.Uint64(), false
		},
	}
}

// getTimings implements admin.Config.GetTimings.
func (n *node) getTimings(ctx context.Context, afterNumber uint64) (admin.Timings, error) {
	timings, err := sched.Await(ctx, n.loop, func(done func(admin.Timings, error)) { done(n.captureTimings(afterNumber), nil) })
	if err != nil {
		return admin.Timings{}, err
	}
	timings.Time, timings.Requests = time.Now(), map[stage.Kind]stage.Breakdown{}
	for kind := range stage.KindCount {
		timings.Requests[kind] = n.traces.GetBreakdown(kind)
	}
	timings.Counters[admin.LoopBusySeconds] = n.loop.GetStats().Passes.SumSeconds
	timings.Counters[admin.SentBytes] += float64(n.kafka.GetStats().FetchedBytes)
	addSystemCounters(timings.Counters)
	return timings, nil
}

// captureTimings returns the part that the loop owns.
func (n *node) captureTimings(afterNumber uint64) admin.Timings {
	view, wal, copies, refills := n.core.Agent.GetView(), n.core.Store.GetStats().WAL, n.core.CatchUp.GetStats(), n.core.GetRefillStats()
	timings := admin.Timings{
		Name: n.config.Name, NodeID: n.core.Agent.GetNodeID(), StartTime: n.startTime,
		Counters: map[admin.Counter]float64{
			admin.WALSyncSeconds: wal.SyncDuration.Seconds(),
			admin.WALSyncCount:   float64(wal.SyncCount),
			admin.WrittenBytes:   float64(wal.WrittenBytes) + float64(n.core.Segments.GetStats().WrittenBytes+copies.ReceivedBytes),
			admin.SentBytes:      float64(n.core.Transport.GetStats().SentBytes + copies.SentBytes),
			admin.CopiedBytes:    float64(copies.ReceivedBytes),
			admin.RefillSeconds:  refills.Duration.Seconds(),
			admin.RefillBytes:    float64(refills.CopiedBytes),
		},
		ActivitySeconds: map[stage.Activity]float64{},
		SlowRequests:    []admin.SlowRequest{},
	}
	for activity, duration := range n.monitor.GetActivityTimes() {
		timings.ActivitySeconds[activity] = duration.Seconds()
	}
	if view == nil {
		return timings
	}
	if member, exists := view.GetNode(timings.NodeID); exists {
		timings.State = controller.DescribeNodeState(view, member)
	}
	timings.StoredBytes = n.core.Host.GetStats().StoredBytes
	for _, request := range n.monitor.ListSlowRequests(afterNumber) {
		timings.SlowRequests = append(timings.SlowRequests, describeSlowRequest(view, &request))
	}
	return timings
}

func describeSlowRequest(view *metadata.View, request *tracing.SlowRequest) admin.SlowRequest {
	described := admin.SlowRequest{
		Number: request.Number, Kind: request.Kind, StartTime: request.StartTime, User: request.User, Bytes: request.SizeBytes,
		HasError: request.HasError, Seconds: new(request.Durations.ConvertToSeconds()), Beside: request.Activities,
	}
	if group, exists := view.GetGroup(request.GroupID); exists {
		topic, _ := view.GetTopicByID(group.TopicID)
		described.Topic, described.Partition = topic.Name, group.Partition
	}
	return described
}

func addSystemCounters(counters map[admin.Counter]float64) {
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		counters[admin.UserSeconds], counters[admin.SystemSeconds] = float64(usage.Utime.Nano())/1e9, float64(usage.Stime.Nano())/1e9
	}
	if seconds, err := measureCoreWait(); err == nil {
		counters[admin.CoreWaitSeconds] = seconds
	}
	if times, totalSeconds, err := readCoreTimes(); err == nil {
		counters[admin.MachineIdleSeconds], counters[admin.MachineStealSeconds] = times.Idle+times.Iowait, times.Steal
		counters[admin.MachineSeconds] = totalSeconds
	}
}

// measureCoreWait returns how long the threads of this process have been runnable without a core. It fails without Linux's /proc.
func measureCoreWait() (seconds float64, err error) {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil { // otherwise the thread has ended
			seconds += float64(stat.WaitingNanoseconds) / 1e9
		}
	}
	return seconds, err
}

package faulttest

import (
	"bufio"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const counterSampleInterval = 500 * time.Millisecond

// sampledCounters are the metrics that show that faults had an effect.
var sampledCounters = []string{
	"churnlog_raft_stale_messages_total",
	"churnlog_raft_append_rejections_total",
	"churnlog_raft_elections_won_total",
	"churnlog_raft_leader_transfers_total",
	"churnlog_catchup_completed_transfers_total",
	"churnlog_forwarded_proposals_total",
	"churnlog_forwarded_reads_total",
	"churnlog_repair_files_total",
	"churnlog_remote_uploads_total",
	"churnlog_remote_cache_misses_total",
	"churnlog_remote_deleted_objects_total",
}

// startCounterSampling sums sampledCounters over all processes, until the returned
// function is called. It misses what a process counts after its last sample.
func startCounterSampling(nodes []*node) (stop func() map[string]int64) {
	ctx, cancel := context.WithCancel(context.Background())
	var samplers sync.WaitGroup
	var mutex sync.Mutex
	samplesByProcess := map[int]map[string]int64{}
	for _, node := range nodes {
		samplers.Go(func() {
			for wakeup.Sleep(ctx, counterSampleInterval) {
				processID := node.GetProcessID()
				if sample, err := fetchCounters(ctx, node.AdminAddress); err == nil && processID == node.GetProcessID() {
					mutex.Lock()
					samplesByProcess[processID] = sample
					mutex.Unlock()
				}
			}
		})
	}
	return func() map[string]int64 {
		cancel()
		samplers.Wait()
		totals := map[string]int64{}
		for _, sample := range samplesByProcess {
			for name, count := range sample {
				totals[name] += count
			}
		}
		return totals
	}
}

func fetchCounters(ctx context.Context, adminAddress string) (map[string]int64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+adminAddress+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	sample := map[string]int64{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if name, text, _ := strings.Cut(lines.Text(), " "); slices.Contains(sampledCounters, name) {
			count, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return nil, err
			}
			sample[name] = int64(count)
		}
	}
	return sample, lines.Err()
}

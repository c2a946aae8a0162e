//go:build clients

package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/testing/poll"
)

const consumerProtocolVariable = "GROUP_PROTOCOL=consumer"

func TestClientsOfTheConsumerProtocolSurviveNodeChanges(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"rebuild", "crash"} {
		t.Run(name, func(t *testing.T) {
			config := newTestConfig(t, "")
			config.Clients = listModernClients("", consumerProtocolVariable)
			requireNoViolation(t, getScenario(name), config)
		})
	}
}

// Two classic workers are replaced one at a time, and then a third joins during a rebuild.
func TestClientsChangeTheirGroupProtocolWithinTransactions(t *testing.T) {
	t.Parallel()
	testbed, err := startTestbed(t.Context(), newTestConfig(t, ""))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	ctx, cancel := context.WithTimeout(t.Context(), 2*stepTimeout)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()

	var pipelines []*pipeline
	byOutputTopic := map[string]*pipeline{}
	for _, client := range listModernClients("") {
		p := &pipeline{client: client, outputKeys: map[int]bool{}}
		pipelines, byOutputTopic[client.Name+"-output"] = append(pipelines, p), p
		require.NoError(t, errors.Join(testbed.createTopic(ctx, client.Name), testbed.createTopic(ctx, client.Name+"-output")))
	}
	observer, err := kgo.NewClient(kgo.SeedBrokers(testbed.cluster.ListKafkaAddresses()...), kgo.MetadataMinAge(100*time.Millisecond),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.ConsumeRegex(), kgo.ConsumeTopics("-output$"), kgo.RecordDeliveryTimeout(stepTimeout))
	require.NoError(t, err)
	t.Cleanup(observer.Close)
	tasks.Go(func() {
		for ctx.Err() == nil {
			observer.PollFetches(ctx).EachRecord(func(record *kgo.Record) { byOutputTopic[record.Topic].recordOutput(record, nil) })
		}
	})
	var keyCount atomic.Int64
	tasks.Go(func() { writeInputs(ctx, observer, pipelines, &keyCount) })

	// No worker is restarted, so one that fails a transaction ends the test.
	var workers [3][]*driver
	var killWorkers [3]context.CancelFunc
	startWorkers := func(index int, variables ...string) {
		var workerCtx context.Context
		workerCtx, killWorkers[index] = context.WithCancel(ctx)
		workers[index] = nil
		for _, p := range pipelines {
			client, id := p.client, fmt.Sprintf("%s-%d", p.client.Name, index)
			client.variables = variables
			worker, err := testbed.connectDriver(testbed.newDriverCommand(workerCtx, client, "transform", id), testbed.login, fmt.Sprintf("%s.%d.log", id, len(variables)))
			require.NoError(t, err)
			workers[index] = append(workers[index], worker)
		}
	}
	waitForAllWorkers := func(expectedType string) {
		endKey := int(keyCount.Load())
		for _, worker := range slices.Concat(workers[:]...) {
			require.NoError(t, poll.WaitUntil(ctx, func() error {
				events := worker.getEvents()
				require.Empty(t, slices.Collect(filterEvents(failed, events)), worker.logPath)
				if !slices.ContainsFunc(events, func(e event) bool { return e.kind == acknowledged && e.key >= endKey }) {
					return fmt.Errorf("%s has no key from %d on", worker.logPath, endKey)
				}
				return nil
			}))
		}
		for _, p := range pipelines {
			p.waitForOutput(ctx, t, endKey+10)
			group, err := testbed.admin.DescribeConsumerGroup(ctx, p.client.Name)
			require.NoError(t, err)
			require.Equal(t, expectedType, group.Type)
		}
	}

	startWorkers(0)
	startWorkers(1)
	waitForAllWorkers("classic")
	for index := range 2 {
		killWorkers[index]()
		startWorkers(index, consumerProtocolVariable)
		waitForAllWorkers("consumer")
	}
	startWorkers(2, consumerProtocolVariable)
	require.NoError(t, (&run{testbed: testbed}).rebuildNode(ctx, testbed.cluster.Nodes[0]))
	waitForAllWorkers("consumer")
}

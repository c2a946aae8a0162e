//go:build clients

package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	pipelineWorkerCount = 2
	inputInterval       = 50 * time.Millisecond
)

func listTransactionalClients() []Client {
	clients := slices.DeleteFunc(slices.Clone(defaultClients), func(client Client) bool {
		return !slices.Contains([]string{"java", "franz-go", "sarama", "confluent-kafka", "confluent-kafka-debian"}, client.Name)
	})
	return append(clients, Client{Name: "streams", command: append(slices.Clone(javaClient.command[:len(javaClient.command)-1]), "StreamsTransformer")})
}

// pipeline is the workers of one client, which are started again whenever they exit, and the keys of their committed output.
type pipeline struct {
	client     Client
	processIDs [pipelineWorkerCount]atomic.Int64

	mutex      sync.Mutex
	outputKeys map[int]bool
	err        error
}

func (p *pipeline) runWorker(ctx context.Context, testbed *testbed, index int) {
	for startCount := 1; ctx.Err() == nil; startCount++ {
		id := fmt.Sprintf("%s-%d", p.client.Name, index)
		command := testbed.newDriverCommand(ctx, p.client, "transform", id)
		command.Env = append(command.Env, "STATE_DIRECTORY="+testbed.config.OutputDirectory)
		worker, err := testbed.connectDriver(command, testbed.login, fmt.Sprintf("%s.start-%d.log", id, startCount))
		if err != nil {
			p.recordOutput(nil, errors.Join(err, ctx.Err()))
			return
		}
		p.processIDs[index].Store(int64(command.Process.Pid))
		<-worker.exited
	}
}

func (p *pipeline) signalWorker(t *testing.T, index int, signal syscall.Signal) {
	if err := syscall.Kill(-int(p.processIDs[index].Load()), signal); !errors.Is(err, syscall.ESRCH) {
		require.NoError(t, err)
	}
}

// recordOutput takes a record that read_committed has returned, or else an error.
func (p *pipeline) recordOutput(record *kgo.Record, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if record != nil {
		key, _ := strconv.Atoi(string(record.Key))
		if p.outputKeys[key] || string(record.Value) != formatValue(key) {
			err = fmt.Errorf("offset %d of %s/%d repeats key %q, or has the wrong value %q", record.Offset, record.Topic, record.Partition, record.Key, record.Value)
		}
		p.outputKeys[key] = true
	}
	p.err = errors.Join(p.err, err)
}

// waitForOutput returns once the output has each key below endKey.
func (p *pipeline) waitForOutput(ctx context.Context, t *testing.T, endKey int) {
	require.NoError(t, poll.WaitUntil(ctx, func() error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		require.NoError(t, p.err, p.client.Name)
		for key := range endKey {
			if !p.outputKeys[key] {
				return fmt.Errorf("the output of %s lacks key %d of %d", p.client.Name, key, endKey)
			}
		}
		return nil
	}))
}

// writeInputs sends each key to the topic of every pipeline, and counts the acknowledged keys in keyCount.
func writeInputs(ctx context.Context, producer *kgo.Client, pipelines []*pipeline, keyCount *atomic.Int64) {
	for ticks := time.Tick(inputInterval); ctx.Err() == nil; <-ticks {
		var records []*kgo.Record
		for _, p := range pipelines {
			key := int(keyCount.Load())
			records = append(records, &kgo.Record{Topic: p.client.Name, Key: []byte(strconv.Itoa(key)), Value: []byte(formatValue(key))})
		}
		if err := producer.ProduceSync(context.WithoutCancel(ctx), records...).FirstErr(); err != nil {
			pipelines[0].recordOutput(nil, err)
			return
		}
		keyCount.Add(1)
	}
}

// pipelineFixture is a cluster in which pipelines receive a continuous input.
type pipelineFixture struct {
	*testbed
	ctx context.Context
	// waitForOutputs returns once each pipeline has committed some input that follows the call.
	waitForOutputs func(step string)
	signalWorkers  func(index int, signal syscall.Signal)
}

func startPipelines(t *testing.T, workerCount int, clients ...Client) pipelineFixture {
	t.Parallel()
	config := newTestConfig(t, "")
	config.PeerNetwork = proxy.NewNetwork()
	t.Cleanup(config.PeerNetwork.Close)
	testbed, err := startTestbed(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	ctx, cancel := context.WithTimeout(t.Context(), 3*stepTimeout)
	var tasks sync.WaitGroup
	stopTasks := func() {
		cancel()
		tasks.Wait()
	}
	t.Cleanup(stopTasks)

	var pipelines []*pipeline
	byOutputTopic := map[string]*pipeline{}
	for _, client := range clients {
		p := &pipeline{client: client, outputKeys: map[int]bool{}}
		pipelines, byOutputTopic[client.Name+"-output"] = append(pipelines, p), p
		require.NoError(t, errors.Join(testbed.createTopic(ctx, client.Name), testbed.createTopic(ctx, client.Name+"-output")))
		for index := range workerCount {
			tasks.Go(func() { p.runWorker(ctx, testbed, index) })
		}
	}
	observer, err := kgo.NewClient(kgo.SeedBrokers(testbed.cluster.ListKafkaAddresses()...), kgo.MetadataMinAge(100*time.Millisecond),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.ConsumeRegex(), kgo.ConsumeTopics("-output$"), kgo.RecordDeliveryTimeout(stepTimeout))
	require.NoError(t, err)
	t.Cleanup(observer.Close)
	t.Cleanup(stopTasks)
	tasks.Go(func() {
		for ctx.Err() == nil {
			observer.PollFetches(ctx).EachRecord(func(record *kgo.Record) { byOutputTopic[record.Topic].recordOutput(record, nil) })
		}
	})
	var keyCount atomic.Int64
	tasks.Go(func() { writeInputs(ctx, observer, pipelines, &keyCount) })
	waitForOutputs := func(step string) {
		t.Log("waiting for the output after", step)
		endKey := int(keyCount.Load()) + 10
		for _, p := range pipelines {
			p.waitForOutput(ctx, t, endKey)
		}
	}
	signalWorkers := func(index int, signal syscall.Signal) {
		for _, p := range pipelines {
			p.signalWorker(t, index, signal)
		}
	}
	return pipelineFixture{testbed, ctx, waitForOutputs, signalWorkers}
}

func TestClientsTransformEachRecordExactlyOnce(t *testing.T) {
	f := startPipelines(t, pipelineWorkerCount, listTransactionalClients()...)
	testbed, ctx, waitForOutputs, signalWorkers := f.testbed, f.ctx, f.waitForOutputs, f.signalWorkers
	nodes, operator := testbed.cluster.Nodes, &run{testbed: testbed}
	waitForOutputs("the start")
	require.NoError(t, operator.rebuildNode(ctx, nodes[0]))
	waitForOutputs("a rebuild")
	testbed.setIsolation(3, true)
	waitForOutputs("the isolation of a node")
	testbed.setIsolation(3, false)
	require.NoError(t, nodes[3].WaitUntilReady(ctx))
	signalWorkers(0, syscall.SIGSTOP)
	nodes[1].Kill()
	waitForOutputs("a pause of workers and a crash of a node")
	require.NoError(t, operator.startNode(ctx, nodes[1]))
	signalWorkers(0, syscall.SIGCONT)
	require.NoError(t, nodes[2].Signal(syscall.SIGSTOP))
	signalWorkers(1, syscall.SIGKILL)
	time.Sleep(3 * time.Second) // long enough for elections, and below the request timeouts of the clients
	require.NoError(t, nodes[2].Signal(syscall.SIGCONT))
	waitForOutputs("a crash of workers and a pause of a node")
}

// The job has one process, so nothing is committed while that is paused.
func TestFlinkTransformsEachRecordExactlyOnce(t *testing.T) {
	f := startPipelines(t, 1, Client{Name: "flink", command: []string{
		"java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", "flink:flink/*", "FlinkTransformer",
	}})
	nodes, operator := f.cluster.Nodes, &run{testbed: f.testbed}
	f.waitForOutputs("the start")
	require.NoError(t, operator.rebuildNode(f.ctx, nodes[0]))
	f.waitForOutputs("a rebuild")
	for index, node := range nodes {
		f.setIsolation(index, true)
		f.waitForOutputs("the isolation of a node")
		f.setIsolation(index, false)
		require.NoError(t, node.WaitUntilReady(f.ctx))
	}
	f.signalWorkers(0, syscall.SIGKILL)
	nodes[1].Kill()
	f.waitForOutputs("a crash of the job and of a node")
	require.NoError(t, operator.startNode(f.ctx, nodes[1]))
	f.signalWorkers(0, syscall.SIGSTOP)
	require.NoError(t, operator.rebuildNode(f.ctx, nodes[3]))
	require.NoError(t, nodes[2].Signal(syscall.SIGSTOP))
	f.signalWorkers(0, syscall.SIGCONT)
	time.Sleep(3 * time.Second) // long enough for elections
	f.signalWorkers(0, syscall.SIGKILL)
	require.NoError(t, nodes[2].Signal(syscall.SIGCONT))
	f.waitForOutputs("a pause and a crash of the job, and a pause of a node")
}

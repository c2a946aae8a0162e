package audit

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	floodSuffix, floodPartitionCount = "-flood", 10
	floodValueBytes, floodSendCount  = 64 << 10, 64
	floodRetentionBytes              = 16 << 20
	// floodProducerCount producers of each library take part in an overload.
	floodProducerCount    = 3
	maxBatchOverheadBytes = 200
	// progressInputCount inputs of every application must be committed and copied during an overload.
	progressInputCount = 20
	limitMetric        = "churnlog_kafka_overload_limit_bytes"
)

var waitPattern = regexp.MustCompile(`^churnlog_user_throttled_seconds_total\{cause="overload",user="(.*)"}$`)

var getFloodText = sync.OnceValue(func() string {
	content := make([]byte, floodValueBytes)
	_, _ = rand.Read(content) // never fails
	return hex.EncodeToString(content)
})

func isFloodTopic(name string) bool { return strings.HasSuffix(name, floodSuffix) }

func getFloodValue(id int64) string {
	return getFloodText()[uint64(id)%floodValueBytes:][:floodValueBytes]
}

func (r *run) getFloodTopic() string { return r.applications[0].name + floodSuffix }

func (r *run) createFloodTopic(ctx context.Context) error {
	addEvent(r.recorder, "policy "+string(history.Succeeded), &r.history.Policies, history.Policy{Topic: r.getFloodTopic(), Outcome: history.Succeeded, RetentionBytes: floodRetentionBytes})
	return r.testbed.runCommands(ctx, fmt.Sprintf("topic create %s --partitions %d --replicas %d --segment-bytes 4MiB --retention-bytes %d",
		r.getFloodTopic(), floodPartitionCount, r.ReplicaCount, floodRetentionBytes))
}

// overloadCluster appends and reads as fast as every library can, as the user of the first application. That
// ends only once all applications have made progress, and none of the others may have waited for the fair share.
func (i *injection) overloadCluster() error {
	flood, options := newWorkers(i.ctx), client.Options{Endpoint: i.applications[0].endpoint, Compression: "none"}
	defer flood.stop()
	for _, library := range i.libraries {
		for range floodProducerCount {
			flood.start(func(stop context.Context) {
				if err := i.floodTopic(stop, library, options); err != nil {
					i.addViolation("client-error", "flooding %s: %v", library.GetName(), err)
				}
			})
		}
		flood.start(func(stop context.Context) {
			reader, err := i.openConsumer(library, client.Options{Endpoint: options.Endpoint, Topic: i.getFloodTopic()})
			if err != nil {
				i.addViolation("client-error", "open a consumer of %s: %v", library.GetName(), err)
				return
			}
			defer reader.Close()
			for reader.library = "flooding " + reader.library; stop.Err() == nil; {
				reader.pollStrictly()
			}
		})
	}
	flood.start(i.observeOverload)
	wakeup.Sleep(i.ctx, i.chooseDuration())
	return i.waitForApplications(i.ctx, progressInputCount)
}

func (r *run) floodTopic(stop context.Context, library client.Library, options client.Options) error {
	producer, err := r.openSession(library, options)
	if err != nil {
		return err
	}
	defer producer.Close()
	for producer.library = "flooding " + producer.library; err == nil && stop.Err() == nil; {
		templates := make([]history.Append, floodSendCount)
		for index := range templates {
			templates[index].Partition = choosePartition(r.getFloodTopic())
		}
		err = producer.sendRecords(templates)
	}
	return err
}

// observeOverload counts the samples of a node in which it has a limit, and in which a user has waited for one.
func (r *run) observeOverload(stop context.Context) {
	for sleepRandomly(stop, time.Second) {
		for index := range r.NodeCount {
			metrics, err := r.testbed.readMetrics(stop, index)
			if err != nil {
				continue
			}
			r.addCount(fmt.Sprintf("overload samples (limited=%t)", metrics[limitMetric] > 0), 1)
			for series, seconds := range metrics {
				match := waitPattern.FindStringSubmatch(series)
				if match == nil || seconds == 0 {
					continue
				}
				r.addCount("overload samples with waits of "+match[1], 1)
				for _, quiet := range r.applications[1:] {
					if quiet.name == match[1] {
						r.addViolation("throttled-quiet-user", "%s has waited %g s on host-%d, whose limit is %.0f bytes/s", quiet.name, seconds, index+1, metrics[limitMetric])
					}
				}
			}
		}
	}
}

// waitForEndOfOverload returns once no node has a limit.
func (r *run) waitForEndOfOverload(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for index := range r.NodeCount {
		err = errors.Join(err, poll.WaitUntil(ctx, func() error {
			metrics, err := r.testbed.readMetrics(ctx, index)
			if limit, exists := metrics[limitMetric]; err == nil && (!exists || limit > 0) {
				return fmt.Errorf("host-%d has %s=%g (exported: %t) without an overload, expected 0", index+1, limitMetric, limit, exists)
			}
			return err
		}))
	}
	return err
}

// readMetrics returns the values of a node of a secured cluster, by series.
func (t *testbed) readMetrics(ctx context.Context, nodeIndex int) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	page, err := t.endpoint.GetPage(ctx, "https://"+t.cluster.Nodes[nodeIndex].AdminAddress+"/metrics")
	metrics := map[string]float64{}
	for line := range strings.Lines(page) {
		series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[series] = value
		}
	}
	return metrics, err
}

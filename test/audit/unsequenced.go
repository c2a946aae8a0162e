package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	maxPipelineDepth = 16
	// streamRecordCount records take the driver of librdkafka about a second.
	streamRecordCount = 2000
)

// startPipelinedProducers starts connections that never retry. The batches of each must stay in order under every fault.
func (r *run) startPipelinedProducers(writers *workers) {
	for range 3 {
		writers.start(func(stop context.Context) {
			for sleepRandomly(stop, 200*time.Millisecond) {
				r.producePipelined(stop)
			}
		})
	}
}

// producePipelined appends to one partition through one node, whether or not that leads.
func (r *run) producePipelined(stop context.Context) {
	connection, err := r.testbed.endpoint.Dial(chooseOne(r.testbed.cluster.Nodes).KafkaAddress, fetchTimeout)
	if err != nil {
		return
	}
	type attempt struct {
		request *kmsg.ProduceRequest
		event   history.Append
	}
	attempts, name := make(chan attempt, maxPipelineDepth), fmt.Sprint("pipelined-", r.lastID.Add(1))
	partition, version := chooseOne([]history.Partition{chooseAnyPartition(), chooseSizedPartition()}), chooseOne([]int16{3, 7, 8, 9, 11})
	go func() {
		defer close(attempts)
		for isOpen := true; isOpen && rand.IntN(1000) != 0 && (rand.IntN(8) != 0 || sleepRandomly(stop, 80*time.Millisecond)); {
			request, event := r.newUnsequencedRequest(partition)
			request.Version, event.Producer, event.IsPipelined, event.Start = version, name, true, r.getTime()
			attempts <- attempt{request, event}
			isOpen = connection.Send(request) == nil
		}
	}()
	defer connection.Close()
	for sent := range attempts {
		if r.receiveOutcome(connection, sent.request, &sent.event, nil) != nil {
			connection.Close()
		}
		r.addAppend("pipelined", sent.event)
	}
}

// receiveOutcome completes event with the response to request, unless sendErr is set. Its error means that the connection has failed.
func (r *run) receiveOutcome(connection *client.Connection, request *kmsg.ProduceRequest, event *history.Append, sendErr error) (err error) {
	var response kmsg.Response
	if err = sendErr; err == nil {
		response, err = connection.Receive(request)
	}
	if event.End, event.Outcome = r.getTime(), history.Unknown; err != nil {
		event.Error = err.Error()
		return err
	}
	result := response.(*kmsg.ProduceResponse).Topics[0].Partitions[0]
	code := kerr.ErrorForCode(result.ErrorCode)
	if event.Offset, event.Outcome = result.BaseOffset, getOutcome(code, kerr.NotLeaderForPartition, kerr.NotEnoughReplicas); code != nil && !kerr.IsRetriable(code) {
		r.addViolation("fatal-error", "%s got %v for %v", event.Producer, code, event.Partition)
	}
	if event.Outcome == history.Unknown {
		event.Error = fmt.Sprint(code, *cmp.Or(result.ErrorMessage, new("")))
	}
	return nil
}

// startDefaultProducers streams through librdkafka without idempotence, until the returned function is called. The manual promises
// no failed, repeated or reordered send only while all changes are planned, and no order at an exit or a metadata refresh.
func (r *run) startDefaultProducers(ctx context.Context) (stopProducers func()) {
	producers := newWorkers(ctx)
	index := slices.IndexFunc(r.libraries, func(library client.Library) bool { return library.GetName() == "librdkafka" })
	if index < 0 {
		return producers.stop
	}
	// The previous release omits a drained node from the list, which duplicates batches.
	for _, listsTopics := range []bool{false, r.isFinalized.Load()} {
		producers.start(func(stop context.Context) {
			if err := r.streamRecords(stop, r.libraries[index], listsTopics); err != nil {
				r.addViolation("client-error", "librdkafka without idempotence: %v", err)
			}
		})
	}
	return producers.stop
}

func (r *run) streamRecords(stop context.Context, library client.Library, listsTopics bool) error {
	producer, err := r.openSession(library, client.Options{IsUnsequenced: true, ListsTopics: listsTopics})
	if err != nil {
		return err
	}
	defer producer.Close()
	for producer.library += " without idempotence"; err == nil && stop.Err() == nil; {
		templates := make([]history.Append, streamRecordCount)
		for index := range templates {
			templates[index] = history.Append{Partition: choosePartition(wideTopic), MayBeOvertaken: true, MayChangeBroker: listsTopics}
		}
		err = producer.sendRecords(templates)
	}
	return err
}

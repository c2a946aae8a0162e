package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

// application is the worker processes that copy one topic exactly once, with the clients that write their input and read their output.
// On a secured cluster all of them log in as a restricted user, which has only the resources whose names start with its own.
type application struct {
	run      *run
	name     string
	endpoint client.Endpoint
	workers  []*worker

	mutex sync.Mutex
	// committedIDs has the inputs whose commit has succeeded, in that order.
	committedIDs []int64
	tail         history.Delivery
}

func (a *application) getInputTopic() string { return a.name + "-events" }

func (a *application) getOutputTopic() string { return a.getInputTopic() + "-output" }

// startApplications starts the clients that write with writers, and the others with readers.
func (r *run) startApplications(ctx context.Context, writers, readers *workers) (err error) {
	for _, name := range r.ApplicationNames {
		a := &application{run: r, name: name, endpoint: r.testbed.endpoint, tail: history.Delivery{Application: name, Reader: "tail"}}
		if r.HasACLs {
			if a.endpoint, err = r.testbed.createUser(ctx, name, "restricted"); err == nil {
				err = r.testbed.runCommands(ctx, fmt.Sprintf("acl create %[1]s --operation all --prefix --topic %[1]s- --group %[1]s- --transactional-id %[1]s-", name))
			}
		}
		// Each key occurs once, so compaction may remove only aborted inputs.
		err = errors.Join(err, r.testbed.runCommands(ctx,
			fmt.Sprintf("topic create %s --partitions 3 --replicas %d --segment-bytes 2KiB --cleanup-policy compact --max-compaction-lag 2s", a.getInputTopic(), r.ReplicaCount),
			fmt.Sprintf("topic create %s --partitions 3 --replicas %d --segment-bytes 16KiB --remote-storage --local-retention-time 500ms", a.getOutputTopic(), r.ReplicaCount)))
		if err != nil {
			return err
		}
		r.applications = append(r.applications, a)
		a.startWorkers(readers)
		readers.start(func(stop context.Context) {
			a.readOutputs(stop, r.libraries[0], &a.tail, func() bool { return false })
		})
		writers.start(func(stop context.Context) {
			for sleepRandomly(stop, time.Second) {
				if err := a.writeInputs(stop); err != nil {
					r.countError("input of an application", err)
				}
			}
		})
	}
	return nil
}

func formatInputValue(id int64) string {
	return strconv.FormatUint(rand.NewPCG(uint64(id), 0).Uint64(), 36)
}

// writeInputs commits three of four transactions, until one fails.
func (a *application) writeInputs(stop context.Context) error {
	producer, err := a.run.openSession(a.run.libraries[0], client.Options{Endpoint: a.endpoint, TransactionalID: a.name + "-input", TransactionTimeout: transactionTimeout})
	if err != nil {
		return err
	}
	defer producer.Close()
	for err == nil && sleepRandomly(stop, 400*time.Millisecond) {
		ids := make([]int64, 1+rand.IntN(4))
		for index := range ids {
			ids[index] = a.run.newWriteID()
		}
		var outcome history.Outcome
		outcome, err = a.sendInputs(producer, ids, rand.IntN(4) != 0)
		for _, id := range ids {
			addEvent(a.run.recorder, fmt.Sprintf("application %s: input %s", a.name, outcome), &a.run.history.Inputs, history.Input{Application: a.name, ID: id, Outcome: outcome})
		}
		if outcome == history.Succeeded {
			a.mutex.Lock()
			a.committedIDs = append(a.committedIDs, ids...)
			a.mutex.Unlock()
		}
	}
	return err
}

func (a *application) sendInputs(producer client.Session, ids []int64, isCommit bool) (history.Outcome, error) {
	ctx, cancel := newTimeoutContext()
	defer cancel()
	records := make([]client.Record, len(ids))
	for index, id := range ids {
		records[index] = client.Record{
			Topic: a.getInputTopic(), Partition: choosePartition(a.getInputTopic()).Index, Timestamp: time.Now().UnixMilli(), Key: fmt.Sprint(id), Value: formatInputValue(id),
		}
	}
	if err := producer.BeginTransaction(ctx); err != nil {
		return history.Refused, err
	}
	for _, result := range producer.Send(ctx, records) {
		if result.Err != nil {
			return history.Refused, result.Err
		}
	}
	if !isCommit {
		return history.Refused, producer.AbortTransaction(ctx)
	}
	if err := producer.CommitTransaction(ctx); err != nil {
		return history.Unknown, err
	}
	return history.Succeeded, nil
}

// readOutputs adds to delivery until ctx ends or isDone reports true.
func (a *application) readOutputs(ctx context.Context, library client.Library, delivery *history.Delivery, isDone func() bool) {
	reader, err := a.run.openSession(library, client.Options{Endpoint: a.endpoint, Topic: a.getOutputTopic(), IsReadCommitted: true})
	if err == nil {
		defer reader.Close()
	}
	for err == nil && ctx.Err() == nil && !isDone() {
		var records []client.Record
		err = callWithTimeout(func(ctx context.Context) (err error) {
			records, err = reader.Poll(ctx)
			return err
		})
		a.mutex.Lock()
		for _, record := range records {
			id, _ := strconv.ParseInt(record.Key, 10, 64) // the comparison fails for a wrong ID
			if record.Value != formatInputValue(id) {
				id = 0
			}
			delivery.Outputs = append(delivery.Outputs, history.Output{PartitionIndex: record.Partition, Offset: record.Offset, InputID: id})
		}
		a.mutex.Unlock()
	}
	if err != nil {
		a.run.addViolation("client-error", "%s reads %s: %v", library.GetName(), a.getOutputTopic(), err)
	}
}

func (a *application) getCommittedCount() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.committedIDs)
}

// checkProgress fails unless delivery has the first inputCount committed inputs.
func (a *application) checkProgress(delivery *history.Delivery, inputCount int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.committedIDs) < inputCount {
		return fmt.Errorf("%s has %d committed inputs, expected %d", a.name, len(a.committedIDs), inputCount)
	}
	hasOutput := map[int64]bool{}
	for _, output := range delivery.Outputs {
		hasOutput[output.InputID] = true
	}
	for index, id := range a.committedIDs[:inputCount] {
		if !hasOutput[id] {
			return fmt.Errorf("the %s of %s has no output for the input %d, at index %d of %d", delivery.Reader, a.name, id, index, inputCount)
		}
	}
	return nil
}

// waitForApplications returns once each application has copied its committed inputs, and laterCount further ones.
func (r *run) waitForApplications(ctx context.Context, laterCount int) (err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	var inputCounts []int
	for _, a := range r.applications {
		inputCounts = append(inputCounts, a.getCommittedCount()+laterCount)
	}
	for index, a := range r.applications {
		err = errors.Join(err, poll.WaitUntil(ctx, func() error { return a.checkProgress(&a.tail, inputCounts[index]) }))
	}
	return err
}

// scanApplications reads each output again, after the writers have ended.
func (r *run) scanApplications(ctx context.Context) error {
	if err := r.waitForApplications(ctx, 0); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for _, a := range r.applications {
		scan := history.Delivery{Application: a.name, Reader: "scan", IsComplete: true}
		a.readOutputs(ctx, chooseOne(r.libraries[:2]), &scan, func() bool { return a.checkProgress(&scan, a.getCommittedCount()) == nil })
		addEvent(r.recorder, "application "+a.name+": scans", &r.history.Deliveries, scan)
		a.mutex.Lock()
		a.tail.IsComplete = true
		a.mutex.Unlock()
	}
	return nil
}

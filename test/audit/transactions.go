package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	transactionTimeout = 10 * time.Second
	pipelineGroup      = "pipeline"
)

// errSessionEnded ends a session that has met no error.
var errSessionEnded = errors.New("the session has ended")

// startTransactions starts two transactional producers for each library, and two workers of the pipeline.
func (r *run) startTransactions(writers, pipeline *workers) {
	repeatSessions := func(w *workers, name string, runSession func(stop context.Context) error) {
		w.start(func(stop context.Context) {
			for sleepRandomly(stop, time.Second) {
				if err := runSession(stop); err != nil && !errors.Is(err, errSessionEnded) {
					r.countError(name, err)
				}
			}
		})
	}
	for index := range 2 * len(r.libraries) {
		library := r.libraries[index/2]
		repeatSessions(writers, library.GetName()+" transaction", func(stop context.Context) error {
			return r.produceTransactions(stop, library, fmt.Sprint("producer-", index))
		})
	}
	library := r.libraries[r.Seed%uint64(len(r.libraries))]
	for index := range 2 {
		repeatSessions(pipeline, library.GetName()+" pipeline", func(stop context.Context) error { return r.runPipeline(stop, library, fmt.Sprint("pipeline-", index)) })
	}
}

// commitTransaction records the request. Without that record, a transaction counts as aborted.
func (s *session) commitTransaction(transaction history.Transaction) error {
	start := s.run.getTime()
	err := callWithTimeout(s.CommitTransaction)
	if transaction.Interval, transaction.Outcome = s.run.endInterval(start), history.Succeeded; err != nil {
		transaction.Outcome = history.Unknown
	}
	addEvent(s.run.recorder, fmt.Sprintf("%s commit %s (fenced=%t)", s.library, transaction.Outcome, transaction.IsFenced), &s.run.history.Transactions, transaction)
	return err
}

func (r *run) produceTransactions(stop context.Context, library client.Library, transactionalID string) error {
	if rand.IntN(4) == 0 { // no successor aborts what this session leaves open
		transactionalID += fmt.Sprint("-", r.lastID.Add(1))
	}
	options := client.Options{TransactionalID: transactionalID, TransactionTimeout: transactionTimeout}
	producer, err := r.openSession(library, options)
	if err != nil {
		return err
	}
	defer producer.Close()
	for err == nil && sleepRandomly(stop, 300*time.Millisecond) {
		transaction, start := history.Transaction{ID: r.lastID.Add(1)}, r.getTime()
		err = callWithTimeout(producer.BeginTransaction)
		for count := 1 + rand.IntN(3); count > 0 && err == nil; count-- {
			err = producer.sendRecords(chooseAppends(8, transaction.ID))
			sleepRandomly(stop, 50*time.Millisecond)
		}
		if err == nil {
			err = producer.endTransaction(stop, library, options, transaction)
		}
		_, isNetworkError := errors.AsType[net.Error](err) // franz-go does not repeat every dial
		if age := r.getTime() - start; err != nil && !errors.Is(err, errSessionEnded) && !isNetworkError && age < transactionTimeout-time.Second {
			r.addViolation("aborted-early", "transaction %d of %s with the ID %s failed after %v: %v", transaction.ID, producer.name, transactionalID, age, err)
		}
	}
	return err
}

// endTransaction commits, aborts, crashes, or pauses until the transaction has a successor or is about to time out.
func (s *session) endTransaction(stop context.Context, library client.Library, options client.Options, transaction history.Transaction) error {
	switch choice := rand.IntN(200); {
	case choice < 2:
		return errSessionEnded
	case choice < 3:
		wakeup.Sleep(stop, transactionTimeout-time.Second+rand.N(2*time.Second))
	case choice < 7:
		successor, err := s.run.openSession(library, options)
		if err != nil {
			return err
		}
		defer successor.Close()
		transaction.IsFenced = true
		if choice < 5 || s.sendRecords(chooseAppends(2, transaction.ID)) == nil {
			_ = s.commitTransaction(transaction) // the checker requires an error
		}
		return errSessionEnded
	case choice < 60:
		s.run.addCount(s.library+" aborts", 1)
		return callWithTimeout(s.AbortTransaction)
	}
	return s.commitTransaction(transaction)
}

// runPipeline consumes inputTopic, and commits one record for each input together with the offsets.
func (r *run) runPipeline(stop context.Context, library client.Library, transactionalID string) error {
	worker, err := r.openConsumer(library, client.Options{
		Topic: inputTopic, Group: pipelineGroup, IsReadCommitted: true, TransactionalID: transactionalID, TransactionTimeout: transactionTimeout,
	})
	if err != nil {
		return err
	}
	defer worker.Close()
	for sleepRandomly(stop, 200*time.Millisecond) {
		inputs, err := worker.pollRecords()
		if err != nil {
			return err
		}
		if len(inputs) == 0 {
			continue
		}
		transaction, outputs := history.Transaction{ID: r.lastID.Add(1)}, make([]history.Append, len(inputs))
		for index, input := range inputs {
			outputs[index] = history.Append{Partition: choosePartition(outputTopic), TransactionID: transaction.ID, InputID: input.ID}
		}
		if err := callWithTimeout(worker.BeginTransaction); err != nil {
			return err
		}
		if err := worker.sendRecords(outputs); err != nil {
			return err
		}
		if rand.IntN(60) == 0 {
			return errSessionEnded
		}
		if err := worker.commitTransaction(transaction); err != nil {
			return err
		}
	}
	return nil
}

// waitForPipeline returns once the pipeline has committed the end of its input.
func (r *run) waitForPipeline(ctx context.Context) error {
	p := r.newProber(r.testbed.endpoint, false)
	defer p.close()
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for index, endOffset := range r.listEndOffsets(inputTopic) {
		err := poll.WaitUntil(ctx, func() error {
			offset, err := p.getCommittedOffset(pipelineGroup, history.Partition{Topic: inputTopic, Index: int32(index)})
			if err == nil && offset < endOffset {
				return fmt.Errorf("the pipeline has committed offset %d of partition %d, expected %d", offset, index, endOffset)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	r.history.PipelineInput = inputTopic
	return nil
}

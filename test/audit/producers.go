package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

var compressions = []string{"", "gzip", "snappy", "lz4", "zstd"}

// session is a client.Session that records its appends.
type session struct {
	client.Session
	run           *run
	library, name string
}

// newTimeoutContext does not end with the workload, so that the last operation gets its outcome.
func newTimeoutContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), operationTimeout)
}

func callWithTimeout(call func(context.Context) error) error {
	ctx, cancel := newTimeoutContext()
	defer cancel()
	return call(ctx)
}

// openSession uses the testbed's endpoint unless options has one.
func (r *run) openSession(library client.Library, options client.Options) (*session, error) {
	if options.Brokers == nil {
		options.Endpoint = r.testbed.endpoint
	}
	options.Compression, options.PartitionCount = cmp.Or(options.Compression, chooseOne(compressions)), int(getPartitionCount(options.Topic))
	options.Zone = r.chooseZone()
	options.UsesConsumerProtocol = r.HasConsumerProtocol && options.Group != "" && library != client.Library(client.Franz{IsOld: true}) && rand.IntN(3) != 0
	ctx, cancel := newTimeoutContext()
	defer cancel()
	opened, err := library.Open(ctx, options)
	return &session{Session: opened, run: r, library: library.GetName(), name: fmt.Sprint(library.GetName(), "-", r.lastID.Add(1))}, err
}

// sendRecords sends one record for each template, which has a Partition and may have a TransactionID, an InputID, MayBeOvertaken and MayChangeBroker.
func (s *session) sendRecords(templates []history.Append) (err error) {
	records, events := make([]client.Record, len(templates)), make([]history.Append, len(templates))
	for index, template := range templates {
		records[index], events[index] = s.run.newRecord(template.Partition)
		events[index].TransactionID, events[index].InputID = template.TransactionID, template.InputID
		events[index].MayBeOvertaken, events[index].MayChangeBroker = template.MayBeOvertaken, template.MayChangeBroker
	}
	ctx, cancel := newTimeoutContext()
	defer cancel()
	start := s.run.getTime()
	results := s.Send(ctx, records)
	for index, event := range events {
		event.Interval, event.Producer, event.Outcome, event.Offset = s.run.endInterval(start), s.name, history.Succeeded, results[index].Offset
		if results[index].Err != nil {
			event.Outcome, err = history.Unknown, cmp.Or(err, fmt.Errorf("send to %v: %w", event.Partition, results[index].Err))
		}
		s.run.addAppend(s.library, event)
	}
	return err
}

// chooseAppends returns up to maxCount templates, in runs for the same partition.
func chooseAppends(maxCount int, transactionID int64) []history.Append {
	templates, partition := make([]history.Append, 1+rand.IntN(maxCount)), chooseAnyPartition()
	for index := range templates {
		if rand.IntN(4) == 0 {
			partition = chooseAnyPartition()
		}
		templates[index] = history.Append{Partition: partition, TransactionID: transactionID}
	}
	return templates
}

// startProducers starts two idempotent producers for each library. No send may fail.
func (r *run) startProducers(writers *workers) {
	for index := range 2 * len(r.libraries) {
		writers.start(func(stop context.Context) {
			for sleepRandomly(stop, time.Second) {
				if err := r.produceRecords(stop, r.libraries[index/2], r.testbed.endpoint); err != nil {
					r.addViolation("client-error", "%s: %v", r.libraries[index/2].GetName(), err)
				}
			}
		})
	}
}

// produceRecords ends after about 300 sends, so that new producers keep arriving.
func (r *run) produceRecords(stop context.Context, library client.Library, endpoint client.Endpoint) error {
	producer, err := r.openSession(library, client.Options{Endpoint: endpoint})
	if err != nil {
		return err
	}
	defer producer.Close()
	for err == nil && rand.IntN(300) != 0 && sleepRandomly(stop, 200*time.Millisecond) {
		err = producer.sendRecords(chooseAppends(40, 0))
	}
	return err
}

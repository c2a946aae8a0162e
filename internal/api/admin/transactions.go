package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	transactionsPath = "/v1/transactions"
	// maxDashboardTransactionCount is the number of the oldest open transactions that the dashboard shows.
	maxDashboardTransactionCount = 100
)

// TransactionList is the response of GET /v1/transactions, ordered by ID.
type TransactionList struct {
	Transactions []TransactionSummary `json:"transactions"`
}

// TransactionSummary describes a transactional ID and its last transaction.
type TransactionSummary struct {
	ID string `json:"id"`
	// State is Kafka's name: Empty, Ongoing, PrepareCommit, PrepareAbort, CompleteCommit or CompleteAbort.
	State string `json:"state"`
	// ProducerID is a string, because it exceeds the integers of JavaScript.
	ProducerID    string `json:"producer_id"`
	ProducerEpoch int16  `json:"producer_epoch"`
	TimeoutMillis int64  `json:"timeout_ms"`
	// AgeMillis is nil unless the transaction is open, and began at a known time.
	AgeMillis *int64 `json:"age_ms"`
}

// Transaction is the response of GET /v1/transactions/{name}.
type Transaction struct {
	TransactionSummary
	// Partitions has those of an open transaction.
	Partitions []TransactionPartition `json:"partitions"`
}

// TransactionPartition is one participant. Its offsets are nil without a leader.
type TransactionPartition struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	// FirstOffset is that of the transaction's first record, and nil unless that is undecided.
	FirstOffset      *int64 `json:"first_offset"`
	LastStableOffset *int64 `json:"last_stable_offset"`
	HighWatermark    *int64 `json:"high_watermark"`
}

// ListTransactions returns the transactional IDs that have an open transaction, or all.
func (c *Client) ListTransactions(ctx context.Context, includesIdle bool) (list TransactionList, err error) {
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: transactionsPath + "?all=" + strconv.FormatBool(includesIdle)}, &list)
	return list, err
}

// DescribeTransaction returns a transactional ID, and the partitions of its open transaction.
func (c *Client) DescribeTransaction(ctx context.Context, id string) (described Transaction, err error) {
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: transactionsPath + "/" + escapeName(id)}, &described)
	return described, err
}

func (s *coordinatorService) summarizeTransaction(row *registry.Row) TransactionSummary {
	summary := TransactionSummary{
		ID: row.ID, State: row.State.String(), ProducerID: strconv.FormatInt(row.Producer.ID, 10), ProducerEpoch: row.Producer.Epoch, TimeoutMillis: row.Timeout.Milliseconds(),
	}
	if row.State.IsActive() && row.StartMillis != statemachine.UnknownMillis {
		summary.AgeMillis = new(max(s.Core.Clock.Now().UnixMilli()-row.StartMillis, 0))
	}
	return summary
}

func (s *coordinatorService) listTransactions(request *http.Request) (TransactionList, error) {
	return s.loadTransactions(request, request.URL.Query().Get("all") == "true")
}

func (s *coordinatorService) loadTransactions(request *http.Request, includesIdle bool) (TransactionList, error) {
	var filter transaction.Filter
	if !includesIdle {
		filter.MinAge = new(time.Duration)
	}
	rows, err := sched.Await(request.Context(), s.Loop, func(done func([]*registry.Row, error)) { s.Core.Transactions.ListIDs(filter, done) })
	list := TransactionList{Transactions: []TransactionSummary{}}
	for _, row := range rows {
		if getCaller(request).mayList(access.DescribeTransactionalID, row.ID) {
			list.Transactions = append(list.Transactions, s.summarizeTransaction(row))
		}
	}
	return list, err
}

// listOldestTransactions serves the dashboard.
func (s *coordinatorService) listOldestTransactions(ctx context.Context) ([]TransactionSummary, error) {
	list, err := s.loadTransactions(new(http.Request).WithContext(ctx), false)
	slices.SortStableFunc(list.Transactions, func(a, b TransactionSummary) int {
		return cmp.Compare(dereferenceOrZero(b.AgeMillis), dereferenceOrZero(a.AgeMillis))
	})
	return list.Transactions[:min(len(list.Transactions), maxDashboardTransactionCount)], err
}

func (s *coordinatorService) getTransaction(request *http.Request) (Transaction, error) {
	ctx := request.Context()
	row, err := sched.Await(ctx, s.Loop, func(done func(*registry.Row, error)) { s.Core.Transactions.DescribeID(request.PathValue("name"), done) })
	if err != nil {
		return Transaction{}, err
	}
	view, err := s.syncView(ctx)
	if err != nil {
		return Transaction{}, err
	}
	var reads []forward.Read
	partitions := []TransactionPartition{}
	for _, named := range transaction.NamePartitions(view, row) {
		if getCaller(request).mayList(access.DescribeTopic, named.Topic) {
			partitions = append(partitions, TransactionPartition{Topic: named.Topic, Partition: named.Partition})
			reads = append(reads, forward.Read{Query: forward.Query{GroupID: findPartitionID(view, named)}})
		}
	}
	if len(reads) > 0 {
		_, err = sched.Await(ctx, s.Loop, func(done func(struct{}, error)) {
			s.measureTransaction(row.Writer.ID, partitions, reads, func() { done(struct{}{}, nil) })
		})
	}
	if err != nil {
		return Transaction{}, err
	}
	return Transaction{TransactionSummary: s.summarizeTransaction(row), Partitions: partitions}, nil
}

// measureTransaction sets the offsets of partitions, which is parallel to reads. It runs on the loop.
func (s *coordinatorService) measureTransaction(producerID int64, partitions []TransactionPartition, reads []forward.Read, done func()) {
	s.Core.Router.Read(reads, func() {
		sched.RunForEach(reads, func(index int, read forward.Read, finish func()) {
			if read.Err == nil {
				partitions[index].LastStableOffset, partitions[index].HighWatermark = new(read.Offsets.GetStable()), new(read.Offsets.End)
			}
			if read.Err != nil || read.Offsets.UnstableCount == 0 {
				finish()
				return
			}
			s.Core.Transactions.DescribeProducers(read.GroupID, true, func(producers []partition.ProducerDescription, _ error) {
				for _, producer := range producers {
					if producer.ID == producerID {
						partitions[index].FirstOffset = &producer.OpenOffset
					}
				}
				finish()
			})
		}, done)
	})
}

package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const (
	transactionProbability = 0.4
	// A delayed request reaches its node after the client has repeated it on another connection.
	delayedRequestProbability = 0.08
	maxRequestDelay           = 4 * time.Second
	clientTimeout             = 10 * time.Second
	shortTransactionTimeout   = 3 * time.Second
	workerChangeInterval      = 4 * time.Second
	maxWorkerPause            = 8 * time.Second
	commitProbability         = 0.7
)

var (
	countDelayedEnd   = newCounter("fault.end_of_transaction_delayed")
	countFencedWorker = newCounter("path.transactional_producer_fenced")
)

// transactionWorkload runs pipelines whose workers are replaced, paused and killed. check_transactions.go has its checks.
type transactionWorkload struct {
	baseWorkload
	random *rand.Rand
	// stepInterval is the longest pause between two requests of a worker.
	stepInterval time.Duration
	pipelines    []*pipeline
	transactions []*clientTransaction
	batches      map[batchKey]*transactionalBatch
	partitions   map[identity.GroupID]*transactionalLog
}

// pipeline is one transactional ID, and the consumer group of the same name. A transaction that consumes reads the offset
// of the group, writes its records, and commits the next offset.
type pipeline struct {
	name    string
	timeout time.Duration
	// newest is the only worker that no successor has fenced.
	newest *worker
	// consumedCount is the number of consuming transactions that have committed, and storedOffset the offset of the group.
	consumedCount, storedOffset int64
}

// worker behaves as a transactional Kafka producer. It waits for one request at a time.
type worker struct {
	*transactionWorkload
	pipeline *pipeline
	// isImplicit selects Kafka's second protocol.
	isImplicit bool
	producer   registry.Producer
	sequences  map[identity.GroupID]int32
	connection *workerConnection
	// attemptCount identifies the attempt for which the worker waits.
	attemptCount int
	resumeAt     time.Duration
	hasExited    bool
}

type workerConnection struct {
	server       *process
	session      transaction.Session
	requestCount int64
}

// workerRequest starts one attempt on the loop of p. Its done takes the error, and what continues the worker without one.
type workerRequest func(p *process, call transaction.Call, done func(err error, proceed func()))

func newTransactionWorkload(s *simulation) workload {
	random := s.newRandomStream("transactions")
	if !drawBool(random, transactionProbability) {
		return inactiveWorkload{}
	}
	s.transactions = &transactionWorkload{
		baseWorkload: baseWorkload{s}, random: random, stepInterval: max(s.scenario.appendInterval, 4*s.scenario.maxDiskLatency),
		batches: map[batchKey]*transactionalBatch{}, partitions: map[identity.GroupID]*transactionalLog{},
	}
	return s.transactions
}

func (w *transactionWorkload) start() {
	for index := range drawInt(w.random, 1, 3) {
		p := &pipeline{name: fmt.Sprint("pipeline-", index), timeout: chooseOne(w.random, shortTransactionTimeout, registry.MaxTimeout)}
		w.pipelines = append(w.pipelines, p)
		w.startWorker(p)
		w.simulation.repeatActionWith(w.random, workerChangeInterval, func() { w.changeWorker(p) })
	}
	w.simulation.repeatActionWith(w.random, 2*w.simulation.scenario.appendInterval, w.readCommitted)
}

func (w *transactionWorkload) startWorker(p *pipeline) {
	p.newest = &worker{transactionWorkload: w, pipeline: p, isImplicit: drawBool(w.random, 0.5)}
	p.newest.initProducer()
}

// changeWorker pauses or kills the newest worker. A successor then fences it, or else its timeout does.
func (w *transactionWorkload) changeWorker(p *pipeline) {
	previous := p.newest
	if w.simulation.isConverging || !previous.hasExited && drawBool(w.random, 0.4) {
		return
	}
	previous.resumeAt = w.simulation.getTime() + drawDuration(w.random, maxWorkerPause)
	// One without a producer would fence its successor.
	if previous.hasExited = previous.hasExited || previous.producer == (registry.Producer{}) || drawBool(w.random, 0.3); previous.hasExited || drawBool(w.random, 0.6) {
		if p.timeout == registry.MaxTimeout || drawBool(w.random, 0.7) {
			w.startWorker(p)
		}
	}
}

// sendRequest repeats request until it succeeds or is refused for good. A worker that waits for a deleted partition starts again.
func (w *worker) sendRequest(partitionID identity.GroupID, request workerRequest) {
	s := w.simulation
	w.attemptCount++
	attempt := w.attemptCount
	runIfCurrent := func(action func()) func() {
		return func() {
			if w.attemptCount == attempt && !w.hasExited {
				action()
			}
		}
	}
	retry := func() { w.sendRequest(partitionID, request) }
	reconnect := runIfCurrent(func() {
		w.connection = nil
		retry()
	})
	s.simulator.Schedule(max(w.resumeAt-s.getTime(), 0)+time.Millisecond+drawDuration(w.random, w.stepInterval), runIfCurrent(func() {
		if partitionID != 0 && !w.isWritable(partitionID) {
			w.initProducer()
			return
		}
		if w.connection == nil || !w.connection.server.isAlive() || drawBool(w.random, 0.05) {
			w.connection = &workerConnection{server: chooseOne(w.random, s.listProcesses()...)}
		}
		c, producer, delay, timeout := w.connection, w.producer, time.Duration(0), clientTimeout
		if !c.server.canForward() {
			s.simulator.Schedule(w.stepInterval, reconnect)
			return
		}
		if !s.isConverging && drawBool(w.random, delayedRequestProbability) {
			delay, timeout = time.Duration(w.random.Int64N(int64(maxRequestDelay)))>>w.random.IntN(4), 0
		}
		s.simulator.Schedule(timeout, reconnect)
		s.simulator.Schedule(delay, func() {
			c.server.postTask(func() {
				call := transaction.Call{
					ID: w.pipeline.name, Producer: producer, Session: &c.session, Position: c.requestCount,
					GetReceivedPosition: func() int64 { return c.requestCount }, IsAbandoned: func() bool { return w.attemptCount != attempt || w.hasExited },
				}
				c.requestCount++
				request(c.server, call, func(err error, proceed func()) {
					runIfCurrent(func() { w.handleOutcome(err, proceed, retry) })()
				})
			})
		})
	}))
}

func (w *worker) isWritable(partitionID identity.GroupID) bool {
	group, exists := w.simulation.view.GetGroup(partitionID)
	topic, _ := w.simulation.view.GetTopicByID(group.TopicID)
	return exists && !topic.IsDeleting
}

// errProducerReplaced marks an Init that was refused because another worker has the ID.
var errProducerReplaced = errors.New("another worker has the transactional ID")

func (w *worker) handleOutcome(err error, proceed, retry func()) {
	switch {
	case err == nil:
		w.attemptCount++
		proceed()
	case errors.Is(err, errProducerReplaced):
		w.checkFencing(err, true)
		w.hasExited = true
	case errors.Is(err, participant.ErrFenced), errors.Is(err, participant.ErrNotOpen):
		w.checkFencing(err, false)
		w.initProducer()
	case errcode.IsRetryable(err), errors.Is(err, partition.ErrSealed), errors.Is(err, replica.ErrDiskFull):
		retry()
	default:
		reportViolation(checkTransactions, "a request of %s with %+v failed: %v", w.pipeline.name, w.producer, err)
	}
}

// hideClose returns call for a node that cannot see that the client has left.
func hideClose(call transaction.Call) transaction.Call {
	call.IsAbandoned = func() bool { return false }
	return call
}

func (w *worker) initProducer() {
	w.sendRequest(0, func(p *process, call transaction.Call, done func(error, func())) {
		if coordinator.ListShards(w.simulation.view) == nil {
			request := controller.Request{CreateCoordinators: &controller.CreateCoordinators{ShardCount: shardCount}}
			p.Agent.Submit(request, func(*metadata.View, error) { done(errcode.ErrUnavailable, nil) })
			return
		}
		p.Transactions.InitProducer(call, registry.Init{Timeout: w.pipeline.timeout}, func(producer registry.Producer, err error) {
			if errors.Is(err, participant.ErrFenced) {
				err = errProducerReplaced
			}
			done(err, func() {
				w.setProducer(producer)
				w.beginTransaction()
			})
		})
	})
}

func (w *worker) setProducer(producer registry.Producer) {
	if producer != w.producer {
		w.producer, w.sequences = producer, map[identity.GroupID]int32{}
	}
}

func (w *worker) beginTransaction() {
	if w.hasExited = w.simulation.isConverging; w.hasExited {
		return
	}
	t := &clientTransaction{pipeline: w.pipeline, index: len(w.transactions), input: noInput}
	w.transactions = append(w.transactions, t)
	if drawBool(w.random, 0.4) {
		w.writeNext(t)
		return
	}
	w.sendRequest(0, func(p *process, _ transaction.Call, done func(error, func())) {
		fetch := coordinator.Request{Group: w.pipeline.name, FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}}
		p.Groups.Execute(fetch, func(response coordinator.Response, err error) {
			if len(response.UnstableIDs) > 0 && w.pipeline.newest != w {
				err = errcode.ErrUnavailable
			}
			done(err, func() {
				w.checkStableOffset(response)
				t.input = getFetchedOffset(response)
				w.writeNext(t)
			})
		})
	})
}

// writeNext adds a batch to t, or goes on to end it.
func (w *worker) writeNext(t *clientTransaction) {
	var partitionIDs []identity.GroupID
	for group := range w.simulation.view.Groups() {
		if topic, _ := w.simulation.view.GetTopicByID(group.TopicID); len(topic.Groups) > 0 && !topic.IsInternal() && !topic.IsDeleting && !group.IsCreating {
			partitionIDs = append(partitionIDs, group.ID)
		}
	}
	switch partitionID := chooseOne(w.random, partitionIDs[:min(len(partitionIDs), 4)]...); {
	case partitionID != 0 && (len(t.batches) == 0 || !w.simulation.isConverging && drawBool(w.random, 0.55)):
		w.addPartition(t, partitionID)
	case t.input != noInput:
		w.addGroup(t)
	case len(t.batches) > 0 || w.isImplicit:
		w.endTransaction(t)
	default:
		w.initProducer()
	}
}

func (w *worker) addPartition(t *clientTransaction, partitionID identity.GroupID) {
	if w.isImplicit || slices.ContainsFunc(t.batches, func(b *transactionalBatch) bool { return b.partitionID == partitionID }) {
		w.appendBatch(t, partitionID)
		return
	}
	w.sendRequest(partitionID, func(p *process, call transaction.Call, done func(error, func())) {
		p.Transactions.AddPartitions(call, []identity.GroupID{partitionID}, func(err error) { done(err, func() { w.appendBatch(t, partitionID) }) })
	})
}

func (w *worker) appendBatch(t *clientTransaction, partitionID identity.GroupID) {
	s := w.simulation
	content := recordbatchtest.Batch{
		Records: make([]recordbatchtest.Record, drawInt(w.random, 1, maxBatchRecords)), IsTransactional: true,
		Producer: &recordbatchtest.Producer{ID: w.producer.ID, Epoch: w.producer.Epoch, Sequence: w.sequences[partitionID]},
	}
	for index := range content.Records {
		value := binary.LittleEndian.AppendUint64(nil, w.random.Uint64())
		content.Records[index] = recordbatchtest.Record{
			Value: slices.Repeat(value, 1+w.random.IntN(s.scenario.maxValueBytes/len(value))>>w.random.IntN(8)), TimestampMillis: s.simulator.Now().UnixMilli(),
		}
	}
	if s.editBatch != nil {
		s.editBatch(&content)
	}
	b := &transactionalBatch{transaction: t, partitionID: partitionID, encoded: content.Encode()}
	digest, err := recordbatch.Rules{IsTransactional: true}.Validate(b.encoded, nil)
	if err != nil {
		panic(err)
	}
	w.sequences[partitionID] += int32(len(content.Records))
	t.batches, w.batches[newBatchKey(partitionID, b.encoded)] = append(t.batches, b), b

	w.sendRequest(partitionID, func(p *process, call transaction.Call, done func(error, func())) {
		propose := func(begun participant.Transaction, err error) {
			if err != nil {
				done(err, nil)
				return
			}
			command := partition.EncodeTransactionalAppend(b.encoded, begun, partition.ProducerOrigin{}, digest, p.Clock.GetCommandTime())
			proposal := &replica.Proposal{GroupID: partitionID, Command: command}
			// The node may be paused between the registration and the proposal.
			p.loop.PostAfter(chooseOne(w.random, 0, 0, 0, 0, drawDuration(w.random, maxRequestDelay)), func() {
				p.Router.Propose([]*replica.Proposal{proposal}, chooseOne(w.random, requestTimeouts...), func() {
					done(errors.Join(proposal.Err, proposal.Result.Err), func() {
						b.checkAcknowledgement(int64(proposal.Result.Value))
						w.writeNext(t)
					})
				})
			})
		}
		if begun, isKnown := call.FindRegistration([]identity.GroupID{partitionID}); isKnown || !w.isImplicit {
			propose(selectBegin(begun, w.isImplicit), nil)
			return
		}
		p.Transactions.RegisterPartitions(hideClose(call), []identity.GroupID{partitionID}, propose)
	})
}

func selectBegin(begun participant.Transaction, isImplicit bool) participant.Transaction {
	if isImplicit {
		return begun
	}
	return participant.Transaction{}
}

func (w *worker) addGroup(t *clientTransaction) {
	if w.isImplicit {
		w.commitOffset(t)
		return
	}
	w.sendRequest(0, func(p *process, call transaction.Call, done func(error, func())) {
		p.Transactions.AddGroup(call, w.pipeline.name, func(err error) { done(err, func() { w.commitOffset(t) }) })
	})
}

func (w *worker) commitOffset(t *clientTransaction) {
	w.sendRequest(0, func(p *process, call transaction.Call, done func(error, func())) {
		if w.isImplicit {
			call = hideClose(call)
		}
		p.Transactions.JoinGroupCommit(call, w.pipeline.name, w.isImplicit, func(ongoing participant.Transaction, err error) {
			if err != nil {
				done(err, nil)
				return
			}
			offsets := []coordinator.Offset{{PartitionID: committedPartitionID, Offset: t.input + 1, Metadata: fmt.Sprint(t.index)}}
			p.loop.PostAfter(chooseOne(w.random, 0, 0, 0, 0, drawDuration(w.random, maxRequestDelay)), func() {
				p.Groups.Execute(coordinator.Request{
					Group: w.pipeline.name, Sender: coordinator.Sender{Generation: coordinator.NoGeneration}, Transaction: &ongoing,
					CommitOffsets: &coordinator.CommitOffsets{Offsets: offsets}, IsAbandoned: call.IsAbandoned,
				}, func(_ coordinator.Response, err error) { done(err, func() { w.endTransaction(t) }) })
			})
		})
	})
}

func (w *worker) endTransaction(t *clientTransaction) {
	t.isCommitRequested = drawBool(w.random, commitProbability)
	w.sendRequest(0, func(p *process, call transaction.Call, done func(error, func())) {
		if call.IsAbandoned() {
			w.simulation.addCount(countDelayedEnd)
		}
		p.Transactions.EndTransaction(hideClose(call), t.isCommitRequested, w.isImplicit, func(next registry.Producer, err error) {
			done(err, func() {
				w.checkEndAcknowledgement(t)
				if w.isImplicit {
					w.setProducer(next)
				}
				w.beginTransaction()
			})
		})
	})
}

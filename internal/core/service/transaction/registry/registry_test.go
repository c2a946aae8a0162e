package registry

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// fixture drives one transactional ID.
type fixture struct {
	*Registry
	t              *testing.T
	id, userName   string
	term           raft.Term
	nowMillis      int64
	lastProducerID int64
}

func newFixture(t *testing.T) *fixture {
	return &fixture{Registry: New(), t: t, id: "orders", term: 1, nowMillis: 1_800_000_000_000}
}

func (f *fixture) applyCommand(c Command) statemachine.Result {
	f.lastProducerID += 1 << 20
	c.ID, c.NewProducerID = f.id, f.lastProducerID
	return f.Apply(&c, f.term, f.nowMillis)
}

func (f *fixture) tryInit(previous Producer) error {
	return f.applyCommand(Command{Producer: previous, Init: &Init{Timeout: time.Minute, UserName: f.userName}}).Err
}

func (f *fixture) initProducer(previous Producer) Producer {
	require.NoError(f.t, f.tryInit(previous))
	return f.GetRow(f.id).Producer
}

func (f *fixture) tryAdd(sender Producer, isImplicit bool) statemachine.Result {
	return f.applyCommand(Command{Producer: sender, Add: &Add{PartitionIDs: []identity.GroupID{7}, IsImplicit: isImplicit}})
}

func (f *fixture) beginTransaction(sender Producer, isImplicit bool) (number uint64) {
	result := f.tryAdd(sender, isImplicit)
	require.NoError(f.t, result.Err)
	return result.Value
}

func (f *fixture) tryEnd(sender Producer, end End) error {
	return f.applyCommand(Command{Producer: sender, End: &end}).Err
}

func (f *fixture) completeTransaction() {
	f.applyCommand(Command{CompletedNumbers: []uint64{f.GetRow(f.id).Number}})
}

func (f *fixture) requireState(expected State) {
	f.t.Helper()
	require.Equal(f.t, expected.String(), f.GetRow(f.id).State.String())
	encoded := codec.Marshal(f.TakeSnapshot()())
	document, err := codec.Unmarshal[Document](encoded)
	require.NoError(f.t, err)
	restored, err := Restore(document)
	require.NoError(f.t, err)
	require.Equal(f.t, encoded, codec.Marshal(restored.TakeSnapshot()()))
	require.Equal(f.t, []any{f.total, f.userUsage, f.activeRows}, []any{restored.total, restored.userUsage, restored.activeRows})
	require.LessOrEqual(f.t, len(encoded), f.GetSizeBytes())
}

func TestDelayedEndDoesNotDecideTheNextTransaction(t *testing.T) {
	f := newFixture(t)
	producer := f.initProducer(Producer{})
	require.Zero(t, producer.Epoch)
	first := f.beginTransaction(producer, false)
	require.NoError(t, f.tryEnd(producer, End{Number: first}))
	require.ErrorIs(t, f.tryAdd(producer, false).Err, ErrConcurrent)
	f.completeTransaction()
	require.NoError(t, f.tryEnd(producer, End{}), "a repetition needs no number")
	require.ErrorIs(t, f.tryEnd(producer, End{IsCommit: true}), ErrInvalidState)

	second := f.beginTransaction(producer, false)
	for _, number := range []uint64{0, first} {
		result := f.applyCommand(Command{Producer: producer, End: &End{Number: number}})
		require.ErrorIs(t, result.Err, ErrWrongNumber)
		require.Equal(t, second, result.Value)
	}
	f.requireState(StateOngoing)
	require.NoError(t, f.tryEnd(producer, End{IsCommit: true, Number: second}))
	f.requireState(StateCommitting)
}

func TestSecondProtocolAdvancesTheEpochOncePerTransaction(t *testing.T) {
	f := newFixture(t)
	first, commit := f.initProducer(Producer{}), End{IsCommit: true, AdvancesEpoch: true}
	f.beginTransaction(first, true)
	for range 2 {
		require.NoError(t, f.tryEnd(first, commit))
	}
	require.NoError(t, f.tryEnd(first, End{IsCommit: true}), "Flink repeats it in the first protocol")
	second := Producer{ID: first.ID, Epoch: 1}
	require.Equal(t, second, f.GetRow(f.id).Producer)
	require.EqualValues(t, 1, f.GetRow(f.id).GetMarker(1).Epoch)
	f.completeTransaction()
	require.ErrorIs(t, f.tryAdd(first, true).Err, participant.ErrFenced)

	require.NoError(t, f.tryEnd(second, commit), "an empty transaction")
	f.requireState(StateCommitted)
	f.beginTransaction(Producer{ID: first.ID, Epoch: 2}, true)
	require.ErrorIs(t, f.tryEnd(second, commit), participant.ErrFenced)
	f.requireState(StateOngoing)
}

func TestInitFencesThePreviousProducer(t *testing.T) {
	f := newFixture(t)
	zombie := f.initProducer(Producer{})
	number := f.beginTransaction(zombie, false)
	successor := f.initProducer(Producer{})
	require.Equal(t, Producer{ID: zombie.ID, Epoch: 1}, successor)
	f.requireState(StateAborting)
	for _, end := range []End{{Number: number}, {Number: number, IsCommit: true}, {AdvancesEpoch: true}} {
		require.ErrorIs(t, f.tryEnd(zombie, end), participant.ErrFenced)
	}
	require.ErrorIs(t, f.tryInit(zombie), participant.ErrFenced)
	require.ErrorIs(t, f.tryAdd(Producer{ID: 1}, false).Err, ErrUnknownProducer)

	continued := f.initProducer(successor)
	require.Equal(t, continued, f.initProducer(successor), "a repetition")
	require.EqualValues(t, 2, continued.Epoch)
}

func TestCommitStaysTrueAfterItsProducerIsFenced(t *testing.T) {
	f := newFixture(t)
	producer := f.initProducer(Producer{})
	require.NoError(t, f.tryEnd(producer, End{IsCommit: true, Number: f.beginTransaction(producer, false)}))
	f.initProducer(Producer{})
	f.requireState(StateCommitting)
	require.NoError(t, f.tryEnd(producer, End{IsCommit: true}))
}

func TestTimeoutFencesTheCommitAndLetsTheProducerContinue(t *testing.T) {
	f := newFixture(t)
	producer := f.initProducer(Producer{})
	number := f.beginTransaction(producer, true)
	require.Zero(t, f.applyCommand(Command{Abort: &Abort{Number: number + 1}}).Value)
	require.EqualValues(t, 1, f.applyCommand(Command{Abort: &Abort{Number: number}}).Value)
	require.Zero(t, f.applyCommand(Command{Abort: &Abort{Number: number}}).Value)
	require.ErrorIs(t, f.tryEnd(producer, End{IsCommit: true, AdvancesEpoch: true}), participant.ErrFenced)
	require.NoError(t, f.tryEnd(producer, End{AdvancesEpoch: true}))
	require.Equal(t, Producer{ID: producer.ID, Epoch: 1}, f.initProducer(producer))
}

func TestProducerIDChangesBeforeTheEpochOverflows(t *testing.T) {
	f := newFixture(t)
	last := f.initProducer(Producer{})
	for last.Epoch < maxEpoch {
		last = f.initProducer(last)
	}
	f.beginTransaction(last, true)
	for range 2 {
		require.NoError(t, f.tryEnd(last, End{IsCommit: true, AdvancesEpoch: true}))
	}
	row := f.GetRow(f.id)
	require.NotEqual(t, last.ID, row.Producer.ID)
	require.Zero(t, row.Producer.Epoch)
	require.Equal(t, participant.Transaction{ProducerID: last.ID, Epoch: maxEpoch + 1, Number: row.Number, ShardID: 1}, row.GetMarker(1).Transaction)
}

func TestRecoveryAbortsOngoingTransactions(t *testing.T) {
	for name, test := range map[string]struct {
		recover         func(*fixture)
		hasLostCommands bool
	}{
		"of a partition": {func(f *fixture) { f.applyCommand(Command{AbortAll: &AbortAll{TopicEpoch: 3}}) }, false},
		"in a fork":      {func(f *fixture) { f.applyCommand(Command{AbortAll: &AbortAll{HistoryCount: 1}}) }, true},
		"of the shard":   {func(f *fixture) { f.term = raft.Generation(1).GetFirstTerm(); f.applyCommand(Command{}) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			before := f.initProducer(Producer{})
			number := f.beginTransaction(before, false)
			test.recover(f)
			f.requireState(StateAborting)
			require.ErrorIs(t, f.tryEnd(before, End{IsCommit: true, Number: number}), participant.ErrFenced)
			f.completeTransaction()

			after := f.initProducer(Producer{})
			require.Equal(t, test.hasLostCommands, after.ID != before.ID)
			require.Equal(t, test.hasLostCommands, f.beginTransaction(after, false) > number+1<<30)
			test.recover(f)
			f.requireState(StateOngoing)
		})
	}
}

func TestIdleIDsExpire(t *testing.T) {
	f := newFixture(t)
	startMillis := f.nowMillis
	f.initProducer(Producer{})
	f.id = "active"
	f.beginTransaction(f.initProducer(Producer{}), false)
	f.id, f.nowMillis = "without time", statemachine.UnknownMillis
	f.initProducer(Producer{})

	for _, expectedCount := range []int{2, 1} {
		f.nowMillis, startMillis = startMillis+idRetention.Milliseconds(), startMillis+idRetention.Milliseconds()
		require.True(t, f.NeedsExpiry(f.nowMillis))
		f.applyCommand(Command{Expire: &Expire{}})
		require.False(t, f.NeedsExpiry(f.nowMillis))
		require.Equal(t, expectedCount, f.CountRows())
	}
	require.NotNil(t, f.GetRow("active"))
}

func TestManyIDsEvictTheOldestIdleOnesOfTheirOwnUser(t *testing.T) {
	f := newFixture(t)
	f.userName = "quiet"
	f.initProducer(Producer{})
	f.userName, f.id = "flink", "active"
	f.beginTransaction(f.initProducer(Producer{}), false)
	const idCount = 100_000
	for index := range idCount {
		f.id, f.nowMillis = fmt.Sprint("sink-", index), f.nowMillis+1
		f.initProducer(Producer{})
		require.LessOrEqual(t, f.GetSizeBytes(), MaxBytes)
	}
	for id, isKept := range map[string]bool{"orders": true, "active": true, "sink-0": false, fmt.Sprint("sink-", idCount-15_000): true} {
		require.Equal(t, isKept, f.GetRow(id) != nil, id)
	}
	f.requireState(StateEmpty)
}

func TestActiveTransactionsOfOneUserLeaveRoomForAnother(t *testing.T) {
	f := newFixture(t)
	fillShard := func() (activeCount int) {
		for ; ; activeCount++ {
			f.id = fmt.Sprint(strings.Repeat("x", 1000), f.userName, activeCount)
			err := f.tryInit(Producer{})
			if err == nil {
				err = f.tryAdd(f.GetRow(f.id).Producer, false).Err
			}
			if err != nil {
				require.ErrorIs(t, err, ErrFull)
				return activeCount
			}
		}
	}
	f.userName = "first"
	firstCount := fillShard()
	f.userName = "second"
	require.InDelta(t, firstCount/2, fillShard(), 5)
	f.userName = ""
	require.InDelta(t, firstCount/2, fillShard(), 20)
	require.LessOrEqual(t, f.GetSizeBytes(), MaxBytes)
}

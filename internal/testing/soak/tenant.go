package soak

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	tenantName       = "tenant"
	tableTopicName   = "tenant-table"
	archiveTopicName = "tenant-archive"

	transactionInterval = 100 * time.Millisecond
	// A round has transactionsPerRound transactions, of which each abortInterval-th is aborted.
	transactionsPerRound = 20
	abortInterval        = 5
	tableKeyCount        = 8
	// Each record of the archive fills a segment, and its retention ends after about one round.
	tenantSegmentBytes    = 1 << 10
	archiveRetentionBytes = 24 * tenantSegmentBytes
	// warmUpRoundCount rounds bring both topics to their steady size.
	warmUpRoundCount = 3
)

// tenant is a restricted user whose transactions write a compacted topic and one with remote storage.
// Each round ends with a check of both topics by a consumer group, and with a change of the ACLs.
type tenant struct {
	admin         *admin.Client
	clientOptions []kgo.Opt
	producer      *kgo.Client

	// sequence numbers the transactions from 1. table has the last committed one of each key.
	sequence, lastCommitted uint64
	table                   map[string]uint64
}

// startTenant runs rounds until checkRecords.
func (t *testbed) startTenant(ctx context.Context) error {
	password := rand.Text()
	if err := runStep(ctx, func(ctx context.Context) error { return t.createTenant(ctx, password) }); err != nil {
		return fmt.Errorf("create the user, ACLs and topics of the tenant: %w", err)
	}
	user := &tenant{admin: t.admin, table: map[string]uint64{}, clientOptions: []kgo.Opt{
		kgo.SeedBrokers(t.cluster.ListKafkaAddresses()...), kgo.Dialer(t.cluster.Credentials.DialTLS),
		kgo.SASL(scram.Auth{User: tenantName, Pass: password}.AsSha256Mechanism()),
		kgo.ConnIdleTimeout(clientIdleTimeout), kgo.MetadataMinAge(clientRetryInterval),
	}}
	var err error
	if user.producer, err = kgo.NewClient(append(user.clientOptions, kgo.TransactionalID(tenantName), kgo.ProducerLinger(0))...); err != nil {
		return err
	}
	l, isWarm := &load{stop: make(chan struct{}), finished: make(chan struct{})}, make(chan struct{})
	t.loads = append(t.loads, l)
	go func() {
		defer close(l.finished)
		defer user.producer.Close()
		for roundCount := 0; l.err == nil && !l.isStopped(); roundCount++ {
			if roundCount == warmUpRoundCount {
				close(isWarm)
			}
			t.appendPause.RLock()
			l.err = runStep(ctx, user.runRound)
			t.appendPause.RUnlock()
		}
	}()
	select {
	case <-isWarm:
		return nil
	case <-l.finished:
		return l.err
	}
}

func (t *testbed) createTenant(ctx context.Context, password string) error {
	storeDirectory := filepath.Join(t.cluster.Directory, "store")
	if err := os.Mkdir(storeDirectory, 0o700); err != nil {
		return err
	}
	_, storeErr := t.admin.SetRemoteStore(ctx, admin.RemoteStoreChange{
		Location: objectstore.Location{URL: "file://" + storeDirectory}, DeletionDelayMillis: new(int64(10_000)),
	})
	_, userErr := t.admin.CreateUser(ctx, admin.CreateUserRequest{Name: tenantName, Role: "restricted", Password: password})
	errs := []error{storeErr, userErr}
	for _, resourceType := range []acl.ResourceType{acl.Topic, acl.Group, acl.TransactionalID} {
		rule := acl.Rule{User: tenantName, ResourceType: resourceType, IsPrefix: true, Name: tenantName, Operation: acl.All}
		errs = append(errs, t.admin.CreateACLs(ctx, []acl.Rule{rule}))
	}
	table := admin.CreateTopicRequest{Name: tableTopicName, PartitionCount: 1}
	table.CleanupPolicy, table.MaxLagMillis, table.DeleteRetentionMillis = new("compact"), new(int64(1000)), new(int64(5000))
	archive := admin.CreateTopicRequest{Name: archiveTopicName, PartitionCount: 1}
	archive.HasRemoteStorage, archive.LocalRetentionMillis = new(true), new(int64(1000))
	archive.SegmentBytes, archive.RetentionBytes = new(int64(tenantSegmentBytes)), new(int64(archiveRetentionBytes))
	for _, request := range []admin.CreateTopicRequest{table, archive} {
		_, err := t.admin.CreateTopic(ctx, request)
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (u *tenant) runRound(ctx context.Context) error {
	for range transactionsPerRound {
		if err := u.runTransaction(ctx); err != nil {
			return fmt.Errorf("transaction %d: %w", u.sequence, err)
		}
		wakeup.Sleep(ctx, transactionInterval)
	}
	if err := u.checkTopics(ctx); err != nil {
		return fmt.Errorf("read the topics after transaction %d: %w", u.sequence, err)
	}
	rules := []acl.Rule{{User: tenantName, ResourceType: acl.Topic, Name: fmt.Sprint("other-", u.sequence), Operation: acl.Read}}
	return errors.Join(u.admin.CreateACLs(ctx, rules), u.admin.DeleteACLs(ctx, rules))
}

func isCommitted(sequence uint64) bool { return sequence%abortInterval != 1 }

func (u *tenant) runTransaction(ctx context.Context) error {
	u.sequence++
	key, value := fmt.Sprint(u.sequence%tableKeyCount), make([]byte, tenantSegmentBytes)
	_, _ = rand.Read(value) // never fails
	binary.BigEndian.PutUint64(value, u.sequence)
	if err := u.producer.BeginTransaction(); err != nil {
		return err
	}
	results := u.producer.ProduceSync(ctx,
		&kgo.Record{Topic: tableTopicName, Key: []byte(key), Value: value[:8]}, &kgo.Record{Topic: archiveTopicName, Value: value})
	if err := results.FirstErr(); err != nil {
		return err
	}
	if isCommitted(u.sequence) {
		u.table[key], u.lastCommitted = u.sequence, u.sequence
	}
	return u.producer.EndTransaction(ctx, kgo.TransactionEndTry(isCommitted(u.sequence)))
}

// checkTopics reads both topics from their start, and commits its offsets.
func (u *tenant) checkTopics(ctx context.Context) error {
	consumer, err := kgo.NewClient(append(u.clientOptions,
		kgo.ConsumerGroup(tenantName), kgo.ConsumeTopics(tableTopicName, archiveTopicName), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.AdjustFetchOffsetsFn(func(_ context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
			for _, partitions := range offsets {
				partitions[0] = kgo.NewOffset().AtStart()
			}
			return offsets, nil
		}),
	)...)
	if err != nil {
		return err
	}
	defer consumer.Close()
	table, lastSequences := map[string]uint64{}, map[string]uint64{}
	for lastSequences[tableTopicName] < u.lastCommitted || lastSequences[archiveTopicName] < u.lastCommitted {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for record := range fetches.RecordsAll() {
			sequence := binary.BigEndian.Uint64(record.Value)
			if previous := lastSequences[record.Topic]; !isCommitted(sequence) || sequence <= previous {
				return fmt.Errorf("topic %q has transaction %d after %d, expected a later committed one", record.Topic, sequence, previous)
			}
			if lastSequences[record.Topic] = sequence; record.Topic == tableTopicName {
				table[string(record.Key)] = sequence
			}
		}
	}
	if !maps.Equal(u.table, table) {
		return fmt.Errorf("expected the table %v, actual %v", u.table, table)
	}
	return consumer.CommitUncommittedOffsets(ctx)
}

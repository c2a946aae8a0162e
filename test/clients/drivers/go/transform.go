package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	outputSuffix = "-output"
	abortPeriod  = 5
	// These let the other worker take over soon from one that is killed or paused.
	sessionTimeout     = 6 * time.Second
	heartbeatInterval  = time.Second
	transactionTimeout = 10 * time.Second
	// maxSaramaTransactionRecordCount keeps a transaction, which sends one record at a time, far below transactionTimeout.
	maxSaramaTransactionRecordCount = 16
)

func transformWithFranz(config connectionConfig, transactionalID string) error {
	session, err := kgo.NewGroupTransactSession(listFranzOptions(config, transactionalID,
		kgo.TransactionalID(transactionalID), kgo.TransactionTimeout(transactionTimeout), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.ConsumerGroup(config.topic), kgo.ConsumeTopics(config.topic), kgo.SessionTimeout(sessionTimeout), kgo.HeartbeatInterval(heartbeatInterval))...)
	if err != nil {
		return err
	}
	ctx := context.Background()
	for count := 1; ; count++ {
		records := session.PollFetches(ctx).Records()
		if err := session.Begin(); err != nil {
			return err
		}
		var outputs []*kgo.Record
		for _, record := range records {
			outputs = append(outputs, &kgo.Record{Topic: config.topic + outputSuffix, Key: record.Key, Value: record.Value})
		}
		produceErr := session.ProduceSync(ctx, outputs...).FirstErr()
		isCommitted, err := session.End(ctx, produceErr == nil && count%abortPeriod != 0)
		if err := errors.Join(produceErr, err); err != nil {
			return err
		}
		for _, output := range outputs {
			if isCommitted {
				printRecord("acknowledged", output.Key, output.Partition, output.Offset)
			}
		}
	}
}

// saramaTransformer has one transaction for the waiting records of a partition, so that it catches up after a fault.
// The partitions take turns.
type saramaTransformer struct {
	saramaHandler
	topic    string
	producer sarama.SyncProducer
	stop     context.CancelCauseFunc

	mutex sync.Mutex
	count int
}

func transformWithSarama(config connectionConfig, transactionalID string) error {
	settings := newSaramaConfig(config)
	settings.Net.MaxOpenRequests, settings.Producer.Idempotent, settings.Producer.RequiredAcks = 1, true, sarama.WaitForAll
	settings.Producer.Return.Successes = true
	settings.Producer.Transaction.ID, settings.Producer.Transaction.Timeout = transactionalID, transactionTimeout
	settings.Consumer.IsolationLevel, settings.Consumer.Offsets.Initial, settings.Consumer.Offsets.AutoCommit.Enable = sarama.ReadCommitted, sarama.OffsetOldest, false
	settings.Consumer.Group.Session.Timeout, settings.Consumer.Group.Heartbeat.Interval = sessionTimeout, heartbeatInterval
	producer, err := sarama.NewSyncProducer(config.brokers, settings)
	if err != nil {
		return err
	}
	group, err := sarama.NewConsumerGroup(config.brokers, config.topic, settings)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	for ctx.Err() == nil {
		if err := group.Consume(ctx, []string{config.topic}, &saramaTransformer{topic: config.topic, producer: producer, stop: stop}); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (t *saramaTransformer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for first := range claim.Messages() {
		messages := []*sarama.ConsumerMessage{first}
		for range min(len(claim.Messages()), maxSaramaTransactionRecordCount-1) {
			messages = append(messages, <-claim.Messages())
		}
		for isCommitted := false; !isCommitted; {
			if session.Context().Err() != nil {
				return nil
			}
			var err error
			if isCommitted, err = t.transformMessages(session, messages); err != nil {
				t.stop(err)
				return err
			}
		}
	}
	return nil
}

func (t *saramaTransformer) transformMessages(session sarama.ConsumerGroupSession, messages []*sarama.ConsumerMessage) (isCommitted bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.producer.BeginTxn(); err != nil {
		return false, err
	}
	outputs := make([]sarama.ProducerMessage, len(messages))
	for index := 0; index < len(messages) && err == nil; index++ {
		outputs[index] = sarama.ProducerMessage{
			Topic: t.topic + outputSuffix, Key: sarama.ByteEncoder(messages[index].Key), Value: sarama.ByteEncoder(messages[index].Value),
		}
		_, _, err = t.producer.SendMessage(&outputs[index])
	}
	if err == nil {
		err = t.producer.AddMessageToTxnWithGroupMetadata(messages[len(messages)-1], sarama.NewConsumerGroupMetadataFromSession(session, t.topic, nil), nil)
	}
	if t.count++; err != nil || t.count%abortPeriod == 0 {
		return false, errors.Join(err, t.producer.AbortTxn())
	}
	if err := t.producer.CommitTxn(); err != nil {
		return false, err
	}
	for index, message := range messages {
		printRecord("acknowledged", message.Key, outputs[index].Partition, outputs[index].Offset)
	}
	return true, nil
}

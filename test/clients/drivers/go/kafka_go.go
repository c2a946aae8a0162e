package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/segmentio/kafka-go"
	"github.com/segmentio/kafka-go/sasl"
	"github.com/segmentio/kafka-go/sasl/plain"
	"github.com/segmentio/kafka-go/sasl/scram"
)

// newKafkaGoMechanism returns nil without SASL.
func newKafkaGoMechanism(config connectionConfig) (sasl.Mechanism, error) {
	switch config.mechanism {
	case "PLAIN":
		return plain.Mechanism{Username: config.user, Password: config.password}, nil
	case "SCRAM-SHA-256":
		return scram.Mechanism(scram.SHA256, config.user, config.password)
	case "SCRAM-SHA-512":
		return scram.Mechanism(scram.SHA512, config.user, config.password)
	}
	return nil, nil
}

func produceWithKafkaGo(config connectionConfig, settings []string) error {
	mechanism, err := newKafkaGoMechanism(config)
	if err != nil {
		return err
	}
	writer := &kafka.Writer{Addr: kafka.TCP(config.brokers...), Topic: config.topic, Async: true, ErrorLogger: log.Default()}
	if mechanism != nil {
		writer.Transport = &kafka.Transport{TLS: config.tls, SASL: mechanism}
	}
	writer.Completion = func(messages []kafka.Message, err error) {
		for _, message := range messages {
			switch {
			case err != nil:
				printFailure(err)
			case writer.RequiredAcks == kafka.RequireNone:
				printRecord("acknowledged", message.Key, -1, -1)
			default:
				printRecord("acknowledged", message.Key, int32(message.Partition), message.Offset)
			}
		}
	}
	if err := applySettings(settings, map[string]func(){
		"RequiredAcks=RequireAll": func() { writer.RequiredAcks = kafka.RequireAll },
		"BatchTimeout=5ms":        func() { writer.BatchTimeout = 5 * time.Millisecond },
	}); err != nil {
		return err
	}
	err = sendInput(func(key, value []byte) {
		if err := writer.WriteMessages(context.Background(), kafka.Message{Key: key, Value: value}); err != nil {
			printFailure(err)
		}
	})
	return errors.Join(err, writer.Close())
}

func consumeWithKafkaGo(config connectionConfig) error {
	mechanism, err := newKafkaGoMechanism(config)
	if err != nil {
		return err
	}
	dialer := *kafka.DefaultDialer
	dialer.TLS, dialer.SASLMechanism = config.tls, mechanism
	reader := kafka.NewReader(kafka.ReaderConfig{
		Brokers: config.brokers, Topic: config.topic, GroupID: config.topic, Dialer: &dialer,
		Logger: kafka.LoggerFunc(reportKafkaGoRebalance), ErrorLogger: log.Default(),
	})
	// ReadMessage makes the same two calls, but discards the message if the commit fails.
	for {
		message, err := reader.FetchMessage(context.Background())
		if err == nil {
			printRecord("consumed", message.Key, int32(message.Partition), message.Offset)
			err = reader.CommitMessages(context.Background(), message)
		}
		if err != nil {
			printFailure(err)
		}
	}
}

// reportKafkaGoRebalance filters the log of a Reader, which has no rebalance callback.
func reportKafkaGoRebalance(format string, arguments ...any) {
	if strings.HasPrefix(format, "subscribed to") {
		fmt.Println("rebalanced", fmt.Sprintf(format, arguments...))
	}
}

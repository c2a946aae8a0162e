package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"

	"github.com/IBM/sarama"
	"github.com/xdg-go/scram"
)

func newSaramaConfig(config connectionConfig) *sarama.Config {
	sarama.Logger = log.Default()
	saramaConfig := sarama.NewConfig()
	saramaConfig.RackID = os.Getenv("RACK")
	if config.mechanism == "" {
		return saramaConfig
	}
	hash := scram.SHA256
	if config.mechanism == sarama.SASLTypeSCRAMSHA512 {
		hash = scram.SHA512
	}
	network := &saramaConfig.Net
	network.TLS.Enable, network.TLS.Config = true, config.tls
	network.SASL.Enable, network.SASL.Mechanism = true, sarama.SASLMechanism(config.mechanism)
	network.SASL.User, network.SASL.Password = config.user, config.password
	network.SASL.SCRAMClientGeneratorFunc = func() sarama.SCRAMClient { return &scramClient{hash: hash} }
	return saramaConfig
}

// scramClient implements sarama.SCRAMClient, which sarama leaves to the application.
type scramClient struct {
	*scram.ClientConversation
	hash scram.HashGeneratorFcn
}

func (c *scramClient) Begin(user, password, authorizationID string) error {
	client, err := c.hash.NewClient(user, password, authorizationID)
	if err != nil {
		return err
	}
	c.ClientConversation = client.NewConversation()
	return nil
}

func produceWithSarama(config connectionConfig, settings []string) error {
	saramaConfig := newSaramaConfig(config)
	saramaConfig.Producer.Return.Successes = true
	if err := applySettings(settings, map[string]func(){
		"Producer.Idempotent=true":         func() { saramaConfig.Producer.Idempotent = true },
		"Producer.RequiredAcks=WaitForAll": func() { saramaConfig.Producer.RequiredAcks = sarama.WaitForAll },
		"Net.MaxOpenRequests=1":            func() { saramaConfig.Net.MaxOpenRequests = 1 },
	}); err != nil {
		return err
	}
	producer, err := sarama.NewAsyncProducer(config.brokers, saramaConfig)
	if err != nil {
		return err
	}
	// Close may fail the records that are still pending, so it follows the last result.
	var pending sync.WaitGroup
	go func() {
		for message := range producer.Successes() {
			printRecord("acknowledged", message.Key.(sarama.ByteEncoder), message.Partition, message.Offset)
			pending.Done()
		}
	}()
	go func() {
		for err := range producer.Errors() {
			printFailure(err)
			pending.Done()
		}
	}()
	err = sendInput(func(key, value []byte) {
		pending.Add(1)
		producer.Input() <- &sarama.ProducerMessage{Topic: config.topic, Key: sarama.ByteEncoder(key), Value: sarama.ByteEncoder(value)}
	})
	pending.Wait()
	return errors.Join(err, producer.Close())
}

func consumeWithSarama(config connectionConfig) error {
	group, err := sarama.NewConsumerGroup(config.brokers, config.topic, newSaramaConfig(config))
	if err != nil {
		return err
	}
	for {
		if err := group.Consume(context.Background(), []string{config.topic}, saramaHandler{}); err != nil {
			printFailure(err)
		}
	}
}

type saramaHandler struct{}

func (saramaHandler) Setup(session sarama.ConsumerGroupSession) error {
	fmt.Println("rebalanced start of generation", session.GenerationID())
	return nil
}

func (saramaHandler) Cleanup(session sarama.ConsumerGroupSession) error {
	fmt.Println("rebalanced end of generation", session.GenerationID())
	return nil
}

func (saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		printRecord("consumed", message.Key, message.Partition, message.Offset)
		session.MarkMessage(message, "")
	}
	return nil
}

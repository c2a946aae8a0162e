package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/oauth"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

func newFranzClient(config connectionConfig, logName string, options ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(listFranzOptions(config, logName, options...)...)
}

func listFranzOptions(config connectionConfig, logName string, options ...kgo.Opt) []kgo.Opt {
	logger := kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, func() string { return time.Now().Format("15:04:05.000 ") + logName + " " })
	options = append(options, kgo.SeedBrokers(config.brokers...), kgo.DialTLSConfig(config.tls), kgo.WithLogger(logger))
	if os.Getenv("GROUP_PROTOCOL") == "consumer" {
		options = append(options, kgo.ServerSideBalancer())
	}
	switch config.mechanism {
	case "PLAIN":
		options = append(options, kgo.SASL(plain.Auth{User: config.user, Pass: config.password}.AsMechanism()))
	case "SCRAM-SHA-256":
		options = append(options, kgo.SASL(scram.Auth{User: config.user, Pass: config.password}.AsSha256Mechanism()))
	case "SCRAM-SHA-512":
		options = append(options, kgo.SASL(scram.Auth{User: config.user, Pass: config.password}.AsSha512Mechanism()))
	case "OAUTHBEARER":
		options = append(options, kgo.SASL(oauth.Oauth(func(context.Context) (oauth.Auth, error) { return requestToken(config.user) })))
	}
	return options
}

func requestToken(clientID string) (oauth.Auth, error) {
	response, err := http.PostForm(os.Getenv("TOKEN_URL"), url.Values{"grant_type": {"client_credentials"}, "client_id": {clientID}})
	if err != nil {
		return oauth.Auth{}, err
	}
	defer response.Body.Close()
	var grant struct {
		AccessToken string `json:"access_token"`
	}
	err = json.NewDecoder(response.Body).Decode(&grant)
	return oauth.Auth{Token: grant.AccessToken}, err
}

func produceWithFranz(config connectionConfig, settings []string) error {
	if err := applySettings(settings, nil); err != nil {
		return err
	}
	producers := map[string]*kgo.Client{}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		fields := append(strings.Fields(lines.Text()), "0", config.topic)
		key, value, producerName, topic := fields[0], fields[1], fields[2], fields[3]
		if producers[producerName] == nil {
			producer, err := newFranzClient(config, producerName)
			if err != nil {
				return err
			}
			defer producer.Close()
			producers[producerName] = producer
		}
		producers[producerName].Produce(context.Background(), &kgo.Record{Topic: topic, Key: []byte(key), Value: []byte(value)}, reportFranzResult)
	}
	err := lines.Err()
	for _, producer := range producers {
		err = errors.Join(err, producer.Flush(context.Background()))
	}
	return err
}

func reportFranzResult(record *kgo.Record, err error) {
	if err != nil {
		printFailure(err)
		return
	}
	printRecord("acknowledged", record.Key, record.Partition, record.Offset)
}

func consumeWithFranz(config connectionConfig) error {
	// OnPartitionsRevoked would replace the default, which commits. Every rebalance
	// ends with OnPartitionsAssigned, even if it assigns nothing.
	reportRebalance := func(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
		fmt.Println("rebalanced", partitions)
	}
	consumer, err := newFranzClient(config, "consumer", kgo.ConsumerGroup(config.topic), kgo.Rack(os.Getenv("RACK")),
		kgo.ConsumeTopics(strings.Split(os.Getenv("CONSUMED_TOPICS"), ",")...),
		kgo.OnPartitionsAssigned(reportRebalance), kgo.OnPartitionsLost(reportRebalance))
	if err != nil {
		return err
	}
	for {
		fetches := consumer.PollFetches(context.Background())
		fetches.EachError(func(_ string, _ int32, err error) { printFailure(err) })
		fetches.EachRecord(func(record *kgo.Record) { printRecord("consumed", record.Key, record.Partition, record.Offset) })
	}
}

//go:build clients

package clients

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

// waitForKeys returns the time from the first event of kind to the last, once each of count keys has had one.
func waitForKeys(ctx context.Context, t *testing.T, d *driver, kind eventKind, count int) time.Duration {
	var matching []event
	require.NoError(t, poll.WaitUntil(ctx, func() error {
		events := d.getEvents()
		if index := slices.IndexFunc(events, func(e event) bool { return e.kind == failed }); index >= 0 {
			require.Fail(t, events[index].message, d.logPath)
		}
		if matching = slices.DeleteFunc(slices.Clone(events), func(e event) bool { return e.kind != kind }); len(matching) < count {
			return fmt.Errorf("%s has %d events of kind %s, expected %d", d.logPath, len(matching), kind, count)
		}
		return nil
	}))
	return matching[len(matching)-1].time.Sub(matching[0].time)
}

// Each client has a user and one partition, so one node at a time enforces its quota.
func TestClientsAreThrottledWithoutErrorsDuringARebuild(t *testing.T) {
	t.Parallel()
	const (
		recordCount, recordBytes   = 16_000, 1040
		producerRate, consumerRate = 1_500_000, 1_200_000
		// Each of up to three leaders grants one second, and a request of 1 MB.
		maxLeaderCount, maxRequestBytes = 3, 1 << 20
	)
	config := newTestConfig(t, "PLAIN")
	config.PartitionCount = 1
	testbed, err := startTestbed(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	require.NoError(t, testbed.admin.ChangeQuotas(ctx, admin.Quota{
		QuotaEntity: admin.QuotaEntity{IsDefaultUser: true}, ProducerByteRate: new(int64(producerRate)), ConsumerByteRate: new(int64(consumerRate)),
	}))
	var input strings.Builder
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 768)
	for key := range recordCount {
		_, _ = random.Read(value) // never fails
		fmt.Fprintln(&input, key, base64.StdEncoding.EncodeToString(value))
	}
	root, err := kgo.NewClient(append(testbed.cluster.Credentials.ListKafkaOptions(), kgo.SeedBrokers(testbed.cluster.ListKafkaAddresses()...))...)
	require.NoError(t, err)
	defer root.Close()
	clients := listModernClients("")
	clients = append(clients, Client{Name: "confluent-kafka", command: confluentKafkaCommand})
	var producers, consumers []*driver
	for _, client := range clients {
		_, err := testbed.admin.CreateUser(ctx, admin.CreateUserRequest{Name: client.Name, Role: account.RoleWrite.String(), Password: testbed.login.password})
		require.NoError(t, err)
		require.NoError(t, testbed.createTopic(ctx, client.Name))
		offsets := kadm.Offsets{}
		offsets.AddOffset(client.Name, 0, 0, -1)
		require.NoError(t, kadm.NewClient(root).CommitAllOffsets(ctx, client.Name, offsets))
		client.variables = []string{"SASL_USER=" + client.Name}
		producer, err := testbed.startProducer(ctx, client, testbed.login)
		require.NoError(t, err)
		consumer, err := testbed.startConsumer(ctx, client, 0)
		require.NoError(t, err)
		producers, consumers = append(producers, producer), append(consumers, consumer)
		go func() { _, _ = io.WriteString(producer.input, input.String()) }() // a failed driver has an event
	}
	for _, producer := range producers {
		waitForKeys(ctx, t, producer, acknowledged, recordCount/8)
	}
	require.NoError(t, (&run{testbed: testbed}).rebuildNode(ctx, testbed.cluster.Nodes[0]))
	for index, client := range clients {
		for rate, duration := range map[float64]time.Duration{
			producerRate: waitForKeys(ctx, t, producers[index], acknowledged, recordCount),
			consumerRate: waitForKeys(ctx, t, consumers[index], consumed, recordCount),
		} {
			t.Logf("%s: %.0f bytes/s at a quota of %.0f", client.Name, recordCount*recordBytes/duration.Seconds(), rate)
			require.Greater(t, duration.Seconds(), (recordCount*recordBytes-maxLeaderCount*(rate+maxRequestBytes))/rate, client.Name)
		}
		endOffsets, err := kadm.NewClient(root).ListEndOffsets(ctx, client.Name)
		require.NoError(t, err)
		require.EqualValues(t, recordCount, endOffsets[client.Name][0].Offset, client.Name)
	}
}

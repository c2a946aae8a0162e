//go:build clients

package clients

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/base/account"
)

const (
	migratedPartitionCount = 3
	migratedGroup          = "billing"
	// Topic events keeps all records. Topic table is compacted, and has tombstones.
	eventsTopic, tableTopic = "events", "table"
)

// migrationSide is one of the two clusters.
type migrationSide struct {
	propertiesName string
	options        []kgo.Opt
}

// migration follows docs/runbooks/migration.md.
type migration struct {
	*connectFixture
	// expectedEvents has the values of each partition, and expectedTable the latest value of each key.
	expectedEvents [migratedPartitionCount][]string
	expectedTable  map[string]string
	recordCount    int
}

func (m *migration) connect(side migrationSide, options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(slices.Concat(side.options, options, []kgo.Opt{kgo.RecordPartitioner(kgo.ManualPartitioner())})...)
	require.NoError(m.t, err)
	m.t.Cleanup(client.Close)
	return client
}

func (m *migration) startKafka() migrationSide {
	block := m.reservePorts()
	m.writeLines("server.properties", "process.roles=broker,controller", "node.id=1", "controller.quorum.voters=1@"+block.PeerAddress,
		"listeners=PLAINTEXT://"+block.KafkaAddress+",CONTROLLER://"+block.PeerAddress, "controller.listener.names=CONTROLLER",
		"log.dirs=kafka-data", "offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1", "auto.create.topics.enable=false")
	m.startScript("kafka.log", fmt.Sprintf(
		"%s kafka.tools.StorageTool format -t AAAAAAAAAAAAAAAAAAAAAg -c server.properties && exec %[1]s kafka.Kafka server.properties", m.javaCommand))
	m.writeLines("kafka.properties", "bootstrap.servers="+block.KafkaAddress)
	side := migrationSide{"kafka.properties", []kgo.Opt{kgo.SeedBrokers(block.KafkaAddress)}}
	client := m.connect(side)
	m.waitUntil(func() error { return client.Ping(m.ctx) })
	return side
}

// produceRecords sends a round of records to both topics.
func (m *migration) produceRecords(client *kgo.Client) error {
	var records []*kgo.Record
	for range 10 {
		m.recordCount++
		value, index, keyIndex := fmt.Sprint(m.recordCount), m.recordCount%migratedPartitionCount, m.recordCount%100
		row := &kgo.Record{Topic: tableTopic, Partition: int32(keyIndex % migratedPartitionCount), Key: fmt.Append(nil, keyIndex)}
		if delete(m.expectedTable, string(row.Key)); m.recordCount%7 != 0 {
			row.Value, m.expectedTable[string(row.Key)] = []byte(value), value
		}
		m.expectedEvents[index] = append(m.expectedEvents[index], value)
		records = append(records, row, &kgo.Record{Topic: eventsTopic, Partition: int32(index), Value: []byte(value)})
	}
	return client.ProduceSync(m.ctx, records...).FirstErr()
}

// waitForEndOffsets returns once the topics exist and all their partitions have a leader.
func (m *migration) waitForEndOffsets(client *kgo.Client, topics ...string) (offsets kadm.ListedOffsets) {
	m.waitUntil(func() (err error) {
		offsets, err = kadm.NewClient(client).ListEndOffsets(m.ctx, topics...)
		return errors.Join(err, offsets.Error())
	})
	return offsets
}

// moveData copies and switches. It calls the disturbances under load.
func (m *migration) moveData(source, target migrationSide, disturbances ...func()) {
	page, err := os.ReadFile("../../docs/runbooks/migration.md")
	require.NoError(m.t, err)
	_, script, _ := strings.Cut(string(page), "```sh\n")
	script, _, _ = strings.Cut(script, "```")
	producer, reader := m.connect(source), m.connect(target, kgo.MetadataMinAge(time.Second))
	require.NoError(m.t, m.produceRecords(producer))
	defer m.startScript("mirror-from-"+source.propertiesName+".log", script,
		"SOURCE="+source.propertiesName, "TARGET="+target.propertiesName, "TOPICS="+eventsTopic+"|"+tableTopic)()

	var actualEvents [migratedPartitionCount][]string
	actualTable := map[string]string{}
	readTarget := func() {
		fetches := reader.PollFetches(m.ctx)
		require.NoError(m.t, m.ctx.Err(), "the target of %s lacks records", source.propertiesName)
		for record := range fetches.RecordsAll() {
			if record.Topic == eventsTopic {
				actualEvents[record.Partition] = append(actualEvents[record.Partition], string(record.Value))
			} else if delete(actualTable, string(record.Key)); record.Value != nil {
				actualTable[string(record.Key)] = string(record.Value)
			}
		}
	}
	m.waitForEndOffsets(reader, eventsTopic, tableTopic)
	reader.AddConsumeTopics(eventsTopic, tableTopic)
	readTarget()

	loadContext, stopLoad := context.WithCancel(m.ctx)
	defer stopLoad()
	loadResult := make(chan error, 1)
	go func() {
		var err error
		for ticks := time.Tick(10 * time.Millisecond); err == nil && loadContext.Err() == nil; <-ticks {
			err = m.produceRecords(producer)
		}
		loadResult <- err
	}()
	for _, disturb := range disturbances {
		disturb()
		time.Sleep(time.Second) // the load continues between and after the disturbances
	}
	stopLoad()
	require.NoError(m.t, <-loadResult)
	endOffsets := m.waitForEndOffsets(producer, eventsTopic).Offsets()
	m.waitUntil(func() error { return kadm.NewClient(producer).CommitAllOffsets(m.ctx, migratedGroup, endOffsets) })

	for index, expected := range m.expectedEvents {
		for len(actualEvents[index]) < len(expected) || !maps.Equal(m.expectedTable, actualTable) {
			readTarget()
		}
		require.Equal(m.t, expected, actualEvents[index], "partition %d", index)
	}
	m.waitUntil(func() error {
		offsets, err := kadm.NewClient(reader).FetchOffsets(m.ctx, migratedGroup)
		for index, expected := range m.expectedEvents {
			if actual, _ := offsets.Lookup(eventsTopic, int32(index)); actual.At != int64(len(expected)) {
				err = errors.Join(err, fmt.Errorf("partition %d: expected the committed offset %d, actual %d", index, len(expected), actual.At))
			}
		}
		return err
	})
	resources, err := kadm.NewClient(reader).DescribeTopicConfigs(m.ctx, tableTopic)
	require.NoError(m.t, err)
	require.True(m.t, slices.ContainsFunc(resources[0].Configs, func(config kadm.Config) bool {
		return config.Key == "cleanup.policy" && config.MaybeValue() == "compact"
	}))
	m.t.Logf("moved %d records per topic from %s", m.recordCount, source.propertiesName)
	reader.Close()
}

func TestConnectMovesTopicsAndOffsetsFromKafkaAndBack(t *testing.T) {
	m := &migration{connectFixture: newConnectFixture(t), expectedTable: map[string]string{}}
	require.NoError(t, m.createUser(m.ctx, account.RoleAdmin))
	m.writeLines("churnlog.properties", m.listClientProperties(account.RoleAdmin.String())...)
	m.writeLines("connect-mirror-maker.sh", "#!/bin/sh", "exec "+m.javaCommand+` org.apache.kafka.connect.mirror.MirrorMaker "$@"`)
	kafka := m.startKafka()
	churnlog := migrationSide{"churnlog.properties", append(m.cluster.Credentials.ListKafkaOptions(), kgo.SeedBrokers(m.cluster.ListKafkaAddresses()...))}
	kafkaAdmin := kadm.NewClient(m.connect(kafka))
	for topic, policy := range map[string]string{eventsTopic: "delete", tableTopic: "compact"} {
		_, err := kafkaAdmin.CreateTopic(m.ctx, migratedPartitionCount, 1, map[string]*string{"cleanup.policy": &policy}, topic)
		require.NoError(t, err)
	}
	m.moveData(kafka, churnlog, func() { m.rebuildNode(0) }, m.killAndStartAllNodes)

	_, err := kafkaAdmin.DeleteGroup(m.ctx, migratedGroup)
	require.NoError(t, err)
	deleted, err := kafkaAdmin.DeleteTopics(m.ctx, eventsTopic, tableTopic)
	require.NoError(t, errors.Join(err, deleted.Error()))
	m.moveData(churnlog, kafka, func() { m.rebuildNode(1) }, m.killAndStartAllNodes)
}

// Package examples_test runs the example programs against a node.
package examples_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

const eventCount = 9

func TestGoExample(t *testing.T) {
	outputDirectory := t.TempDir()
	output, err := exec.Command("go", "build", "-o", outputDirectory, "./go/...").CombinedOutput()
	require.NoError(t, err, string(output))
	checkExample(t, []string{filepath.Join(outputDirectory, "producer")}, []string{filepath.Join(outputDirectory, "consumer")})
}

// checkExample requires that the consumer prints the producer's events in order, skips a
// record that is no event, and has committed every offset when it exits.
func checkExample(t *testing.T, producerArguments, consumerArguments []string) {
	ctx, node := nodetest.NewContext(t), nodetest.StartCluster(t, 1)[0]
	_, err := node.NewClient().CreateTopic(ctx, admin.CreateTopicRequest{Name: "events", PartitionCount: 4})
	require.NoError(t, err)
	client, err := kgo.NewClient(kgo.SeedBrokers(node.KafkaListenAddress))
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.ProduceSync(ctx, &kgo.Record{Topic: "events", Key: []byte("S-1001"), Value: []byte("hello")}).FirstErr())

	newCommand := func(arguments []string) *exec.Cmd {
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		command.Env, command.Stderr = append(os.Environ(), "CHURNLOG_BROKERS="+node.KafkaListenAddress), t.Output()
		return command
	}
	output, err := newCommand(producerArguments).Output()
	require.NoError(t, err)
	require.Equal(t, "appended 9 events\n", string(output))

	statuses := []string{"picked_up", "in_transit", "delivered"}
	require.Equal(t, map[string][]string{"S-1001": statuses, "S-1002": statuses, "S-1003": statuses}, runConsumer(t, newCommand(consumerArguments)))

	offsets, err := kadm.NewClient(client).FetchOffsets(ctx, "tracking")
	require.NoError(t, err)
	var committedCount int64
	offsets.Each(func(offset kadm.OffsetResponse) { committedCount += offset.At })
	require.EqualValues(t, 1+eventCount, committedCount)
}

// runConsumer interrupts consumer after eventCount lines, and returns their statuses by shipment ID.
func runConsumer(t *testing.T, consumer *exec.Cmd) map[string][]string {
	output, err := consumer.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, consumer.Start())
	statuses := map[string][]string{}
	for lines, lineCount := bufio.NewScanner(output), 1; lines.Scan(); lineCount++ {
		shipmentID, status, _ := strings.Cut(lines.Text(), " ")
		statuses[shipmentID] = append(statuses[shipmentID], status)
		if lineCount == eventCount {
			require.NoError(t, consumer.Process.Signal(os.Interrupt))
		}
	}
	require.NoError(t, consumer.Wait())
	return statuses
}

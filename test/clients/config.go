package clients

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
)

const (
	// minNodeCount leaves room for three replicas while one node is rebuilt.
	minNodeCount        = 4
	maxRecordsPerSecond = 100_000
)

// Config describes a run.
type Config struct {
	// BinaryPath is the churnlog executable.
	BinaryPath string
	// DriverDirectory is where the script install has put the drivers.
	DriverDirectory string
	// OutputDirectory receives the data and logs of the nodes, and the logs of the drivers.
	OutputDirectory string
	// ServeArguments are added to the command line of every node.
	ServeArguments []string
	NodeCount      int
	// ZoneCount, if positive, spreads the nodes over that many zones, and gives each consumer one of them as its rack.
	ZoneCount int
	// Mechanism, if set, secures the cluster. Clients then use TLS and this SASL mechanism.
	Mechanism string
	// PeerNetwork, if set, carries the unencrypted traffic between the nodes. Its endpoints are their indexes.
	PeerNetwork *proxy.Network

	// Clients run at the same time. The counts apply to each of them.
	Clients []Client
	// ProducerCount instances of the client share the records, and each sends to three of the topics.
	// The consumers subscribe to all topics. Counts above 1 need a Client that supports fleets.
	ProducerCount, TopicCount int
	// PartitionCount is per topic.
	PartitionCount   int
	ConsumerCount    int
	RecordsPerSecond int

	// MinDuration repeats the scenario, after it has changed every node once.
	MinDuration time.Duration
	// Pause precedes the change of each node, so that the backoffs of clients expire.
	Pause time.Duration
	// Progress receives one line per step.
	Progress io.Writer
}

// DefaultConfig returns the workload of the tests. The caller sets the paths.
func DefaultConfig() Config {
	return Config{
		NodeCount: minNodeCount, Clients: slices.Concat(defaultClients, configuredClients),
		ProducerCount: 1, TopicCount: 1, PartitionCount: 4, ConsumerCount: 2, RecordsPerSecond: 10, Progress: io.Discard,
	}
}

// Validate reports the first value that is out of range.
func (c Config) Validate() error {
	switch {
	case c.Mechanism != "" && !slices.Contains(auth.ListMechanisms(), c.Mechanism):
		return fmt.Errorf("SASL mechanism is %q, expected one of %q", c.Mechanism, auth.ListMechanisms())
	case c.NodeCount < minNodeCount:
		return fmt.Errorf("node count is %d, expected at least %d", c.NodeCount, minNodeCount)
	case c.TopicCount < 1 || c.TopicCount > c.ProducerCount:
		return fmt.Errorf("topic count is %d, expected 1 to the producer count, %d", c.TopicCount, c.ProducerCount)
	case newLayout(c).isFleet() && slices.ContainsFunc(c.Clients, func(client Client) bool { return !client.supportsFleet }):
		return errors.New("only java, franz-go and the confluent-kafka clients support several producers or topics")
	case c.ConsumerCount < 0 || c.ConsumerCount > c.PartitionCount:
		return fmt.Errorf("consumer count is %d, expected 0 to the partition count, %d", c.ConsumerCount, c.PartitionCount)
	case c.RecordsPerSecond < 1 || c.RecordsPerSecond > maxRecordsPerSecond:
		return fmt.Errorf("rate is %d records per second, expected 1 to %d", c.RecordsPerSecond, maxRecordsPerSecond)
	}
	return nil
}

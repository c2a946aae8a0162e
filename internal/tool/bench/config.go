package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

// Limits of a Config.
const (
	maxRecordsPerSecond = 10_000_000
	maxValueBytes       = 1_000_000 - 1024 // franz-go's default batch limit, less framing and key
	maxClientCount      = 100_000
	maxLinger           = time.Minute // franz-go's limit
	maxDuration         = 30 * 24 * time.Hour
	minRequestTimeout   = 200 * time.Millisecond // franz-go's limits for the two halves
	maxRequestTimeout   = 30 * time.Minute
)

// MaxTopicCount limits Config.TopicCount.
const MaxTopicCount = 10_000

// Config describes one run. Start from DefaultConfig: no zero field is replaced
// by a default.
type Config struct {
	// Brokers are the Kafka addresses, as HOST:PORT, that clients bootstrap from.
	Brokers []string
	// Credentials is nil for a cluster that uses plaintext.
	Credentials *auth.Credentials
	// Topic may also hold records of earlier or concurrent runs, or of other
	// producers. It must not be compacted or transactional.
	Topic string
	// TopicCount above 1 replaces Topic with those of ListTopics, which have equal partition counts.
	TopicCount int
	// TopicsPerProducer limits the topics among which the keys of one producer are spread. 0 means all.
	TopicsPerProducer int
	// CreatesTopic creates each topic with PartitionCount, ReplicaCount and
	// RetentionTime, unless it exists.
	CreatesTopic   bool
	PartitionCount int
	// ReplicaCount is the replication factor. 0 selects the cluster's default.
	ReplicaCount int
	// RetentionTime is the topic's retention. 0 selects the cluster's default.
	RetentionTime time.Duration

	// RecordsPerSecond is the offered rate of all producers together.
	RecordsPerSecond int
	// With a BurstInterval, the records of each such interval are due within its first BurstLength.
	BurstInterval, BurstLength time.Duration
	// ValueBytes is the size of each value, at least 24.
	ValueBytes int
	// CompressiblePercent is the part of each value that is constant text instead of random bytes.
	CompressiblePercent int
	// Seed determines the keys and the random bytes of the values.
	Seed uint64
	// SkippedKeyCount omits that many of the most frequent keys. The others share their rate.
	SkippedKeyCount int
	// ProducerCount is the number of idempotent producers, each its own client.
	ProducerCount int
	// ProducerBufferBytes bounds each producer's unacknowledged keys and values.
	// At the bound the sender blocks, and that time counts as latency.
	ProducerBufferBytes int
	// ReaderCount is the number of tailing readers. Each reads every record. With
	// no reader at all, only the acknowledgements are checked.
	ReaderCount int
	// ConsumerCount is the number of clients that divide the partitions of each tailing reader.
	ConsumerCount int
	// Racks, unless empty, has the racks that the consumers name in turn.
	Racks []string
	// UsesGroups makes each tailing reader a consumer group, which may repeat records after a rebalance.
	UsesGroups bool
	// TopicsPerGroup, unless it is 0, divides each tailing reader into consumer groups of ConsumerCount
	// members, each of which reads that many topics. A Share then consists of whole topics.
	TopicsPerGroup int
	// HasBacklogReader adds a reader that starts after the warm-up at the oldest
	// retained record, replays at full speed and then follows the tail. It is
	// checked like the others, but its latency is not reported.
	HasBacklogReader bool
	// Rereads adds a reader after the run, which checks the records again. RetentionTime must
	// not exceed the topic's retention, because it selects the records that must still exist.
	Rereads bool
	// UsesClientDefaults leaves franz-go's options at their defaults. Otherwise
	// clients have no linger, a 10 ms retry backoff and a MetadataMinAge of 50 ms.
	UsesClientDefaults bool
	// Linger, if not nil, overrides that of the producers.
	Linger *time.Duration
	// Compression is one of ListCompressions, or empty for franz-go's default, which is snappy.
	Compression string
	// RequestTimeout bounds a client's wait for a Produce or Fetch response, and DialTimeout that
	// for a connection. They determine the delay that a silent node causes. 0 keeps franz-go's
	// 20 s, 15 s and 10 s.
	RequestTimeout, DialTimeout time.Duration

	// Share selects a part of the run. The other fields describe the whole run.
	Share Share
	// StartTime, if not zero, is when the warm-up begins. A partial Share requires it.
	StartTime time.Time
	// WarmUp precedes Duration. Its records are checked but not measured. A
	// reader's first fetch may cover only some partitions and then wait up to 5 s
	// for a record, so at low rates a shorter warm-up can inflate read latency.
	WarmUp time.Duration
	// Duration is the length of the measurement. 0 means until Stop is closed.
	Duration time.Duration
	// Stop, if not nil, ends the measurement when it is closed. The run then
	// completes normally.
	Stop <-chan struct{}
	// Timeout bounds each administrative step, and how long the run waits without
	// progress for the last acknowledgements and reads.
	Timeout time.Duration

	// OnProgress, if not nil, is called four times a second and at the start of
	// each Phase, on the goroutine that called Run.
	OnProgress func(Progress)
	// ClientOptions apply to every Kafka client of the run.
	ClientOptions []kgo.Opt
}

// DefaultConfig returns a light load for a cluster on this machine.
func DefaultConfig() Config {
	return Config{
		Brokers:             []string{"127.0.0.1:9092"},
		Topic:               "bench",
		TopicCount:          1,
		PartitionCount:      400,
		RecordsPerSecond:    5000,
		ValueBytes:          1024,
		Seed:                1,
		ProducerCount:       16,
		ProducerBufferBytes: 16 << 20,
		ReaderCount:         3,
		ConsumerCount:       1,
		WarmUp:              5 * time.Second,
		Duration:            15 * time.Second,
		Timeout:             30 * time.Second,
	}
}

// Validate returns an error that wraps errcode.ErrInvalidArgument and names
// every field that is outside its limits.
func (c *Config) Validate() error {
	errs := []error{
		checkRange("broker count", len(c.Brokers), 1, math.MaxInt16),
		checkRange("topic name length", len(c.Topic), 1, math.MaxInt16),
		checkRange("records per second", c.RecordsPerSecond, 1, maxRecordsPerSecond),
		checkRange("value bytes", c.ValueBytes, headerBytes, maxValueBytes),
		checkRange("skipped key count", c.SkippedKeyCount, 0, keyCount/2),
		checkRange("producer count", c.ProducerCount, 1, maxClientCount),
		checkRange("producer buffer bytes", c.ProducerBufferBytes, c.ValueBytes+maxKeyBytes, math.MaxInt32),
		checkRange("reader count", c.ReaderCount, 0, maxClientCount),
		checkRange("consumer count", c.ConsumerCount, 1, maxClientCount),
		checkRange("topic count", c.TopicCount, 1, MaxTopicCount),
		checkRange("topics per producer", c.TopicsPerProducer, 0, max(c.TopicCount, 1)),
		checkRange("topics per group", c.TopicsPerGroup, 0, max(c.TopicCount, 1)),
		checkRange("compressible percentage", c.CompressiblePercent, 0, 100),
		checkRange("burst interval", c.BurstInterval, 0, maxDuration),
		checkRange("burst length, which the burst interval limits,", c.BurstLength, 0, max(c.BurstInterval, 0)),
		checkRange("warm-up", c.WarmUp, 0, maxDuration),
		checkRange("timeout", c.Timeout, time.Millisecond, maxDuration),
		checkRange("dial timeout", c.DialTimeout, 0, maxDuration),
		c.validateShare(),
	}
	if c.Duration != 0 || c.Stop == nil {
		errs = append(errs, checkRange("duration", c.Duration, time.Millisecond, maxDuration))
	}
	if c.RequestTimeout != 0 {
		errs = append(errs, checkRange("request timeout", c.RequestTimeout, minRequestTimeout, maxRequestTimeout))
	}
	if c.Linger != nil {
		errs = append(errs, checkRange("linger", *c.Linger, 0, maxLinger))
	}
	if _, exists := compressionCodecs[c.Compression]; !exists && c.Compression != "" {
		errs = append(errs, fmt.Errorf("compression is %q, expected one of %q: %w", c.Compression, ListCompressions(), errcode.ErrInvalidArgument))
	}
	if c.CreatesTopic {
		errs = append(errs,
			checkRange("partition count", c.PartitionCount, 1, math.MaxInt32),
			checkRange("replica count", c.ReplicaCount, 0, math.MaxInt16),
			checkRange("retention time", c.RetentionTime, 0, math.MaxInt64))
	}
	return errors.Join(errs...)
}

// describeOptions lists the settings that change the load and that Parameters has no field for.
func (c *Config) describeOptions() string {
	var options []string
	if c.TopicsPerProducer > 0 {
		options = append(options, fmt.Sprintf("%d topics per producer", c.TopicsPerProducer))
	}
	if c.TopicsPerGroup > 0 {
		options = append(options, fmt.Sprintf("%d topics per consumer group", c.TopicsPerGroup))
	}
	if c.Linger != nil {
		options = append(options, fmt.Sprintf("linger %s", *c.Linger))
	}
	if c.Compression != "" {
		options = append(options, "compression "+c.Compression)
	}
	if c.CompressiblePercent > 0 {
		options = append(options, fmt.Sprintf("%d%% compressible", c.CompressiblePercent))
	}
	if c.BurstInterval > 0 {
		options = append(options, fmt.Sprintf("a burst of %s every %s", c.BurstLength, c.BurstInterval))
	}
	return strings.Join(options, ", ")
}

func (c *Config) hasGroups() bool { return c.UsesGroups || c.TopicsPerGroup > 0 }

func checkRange[T cmp.Ordered](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %v, expected %v to %v: %w", name, value, minimum, maximum, errcode.ErrInvalidArgument)
	}
	return nil
}

// Phase is a stage of a run. Its value is suitable for display.
type Phase string

// The phases, in order.
const (
	// PhaseWaiting precedes Config.StartTime.
	PhaseWaiting   Phase = "waiting for the start time"
	PhaseWarmUp    Phase = "warming up"
	PhaseMeasuring Phase = "measuring"
	// PhaseChecking waits for the last acknowledgements and reads.
	PhaseChecking Phase = "checking"
)

// Progress is the state of a run so far. Elapsed and the counts include the warm-up.
type Progress struct {
	Phase             Phase
	Elapsed           time.Duration
	SentCount         int64
	AcknowledgedCount int64
	// ReadCount is the number of this run's records that the slowest tailing reader has read.
	ReadCount int64
	// ViolationCount includes failed sends and fetch errors.
	ViolationCount int64
	// MaxAppendLatency excludes the warm-up.
	MaxAppendLatency time.Duration
}

package bench

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// The tuned client follows a leader change within tens of milliseconds.
const (
	tunedRetryBackoff   = 10 * time.Millisecond
	tunedMetadataMinAge = 50 * time.Millisecond
)

var compressionCodecs = map[string]kgo.CompressionCodec{
	"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(),
	"lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
}

// ListCompressions returns the values of Config.Compression.
func ListCompressions() []string { return slices.Sorted(maps.Keys(compressionCodecs)) }

func newClient(config *Config, options ...kgo.Opt) (*kgo.Client, error) {
	options = append(options, kgo.SeedBrokers(config.Brokers...), kgo.ClientID("churnlog-bench"))
	options = append(options, config.Credentials.ListKafkaOptions()...)
	if !config.UsesClientDefaults {
		options = append(options,
			kgo.ProducerLinger(0),
			kgo.RetryBackoffFn(func(int) time.Duration { return tunedRetryBackoff }),
			kgo.MetadataMinAge(tunedMetadataMinAge))
	}
	if config.Linger != nil {
		options = append(options, kgo.ProducerLinger(*config.Linger))
	}
	if codec, exists := compressionCodecs[config.Compression]; exists {
		options = append(options, kgo.ProducerBatchCompression(codec))
	}
	if config.RequestTimeout != 0 {
		// franz-go waits for the sum of the overhead and the timeout in a request.
		half := config.RequestTimeout / 2
		options = append(options, kgo.RequestTimeoutOverhead(half), kgo.ProduceRequestTimeout(half), kgo.FetchMaxWait(half))
	}
	if config.DialTimeout != 0 {
		options = append(options, kgo.Dialer(newDialer(config).dialBroker))
	}
	client, err := kgo.NewClient(append(options, config.ClientOptions...)...)
	if err != nil {
		return nil, fmt.Errorf("create a client for brokers %q: %w", config.Brokers, err)
	}
	return client, nil
}

func newProducers(config *Config, count int) ([]*kgo.Client, error) {
	var producers []*kgo.Client
	for range count {
		producer, err := newClient(config, kgo.MaxBufferedBytes(config.ProducerBufferBytes))
		if err != nil {
			closeProducers(producers)
			return nil, err
		}
		producers = append(producers, producer)
	}
	return producers, nil
}

func closeProducers(producers []*kgo.Client) {
	var closing sync.WaitGroup
	for _, producer := range producers {
		closing.Go(producer.Close)
	}
	closing.Wait()
}

// isRetriable accepts what a leader change or a stopped broker causes.
func isRetriable(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || kerr.IsRetriable(err) || kgo.IsRetryableBrokerErr(err)
}

// isRebalance accepts the loss of a group membership, after which the client joins again.
func isRebalance(err error) bool {
	return errors.Is(err, kerr.UnknownMemberID) || errors.Is(err, kerr.IllegalGeneration) || errors.Is(err, kerr.RebalanceInProgress)
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

const (
	// brokerRetryDelay lets a client follow a leader change quickly.
	brokerRetryDelay = 50 * time.Millisecond
	// firstAttemptTimeout is how long a node that answers only probes delays the change to
	// another. It doubles each time that it expires, so that slow paths work too.
	firstAttemptTimeout = 2 * time.Second
	// topicCreationTimeout is how long a missing topic is awaited. The nodes of `dev`
	// answer before it has created its topic.
	topicCreationTimeout = 5 * time.Second
)

var errInterrupted = errors.New("interrupted")

// brokerOptions holds the argument and flags that append and read share.
type brokerOptions struct {
	credentialOptions
	topic        string
	partition    int32
	hasPartition bool
	keySeparator string
	addresses    []string
	timeout      time.Duration

	monitor        *brokerMonitor // set by newClient
	partitionCount int32          // as of the last successful checkTopic, or confirmPartitionCount
}

// addBrokerFlags adds --brokers, --timeout and the credential flags. The commands describe the others.
func (o *brokerOptions) addBrokerFlags(flags *pflag.FlagSet) {
	o.addresses, o.timeout = []string{defaultKafkaAddress}, defaultTimeout
	flags.Var(newAddressListValue(&o.addresses), "brokers", "comma-separated Kafka addresses of any nodes")
	flags.Var(newDurationValue(&o.timeout), "timeout", "limit on each wait without progress")
	o.addCredentialFlags(flags)
}

// connectToTopic returns a client once it has found the topic and the selected partition.
func (o *brokerOptions) connectToTopic(command *cobra.Command, topic string, options ...kgo.Opt) (*kgo.Client, error) {
	o.topic, o.hasPartition = topic, command.Flags().Changed("partition")
	switch err := metadata.ValidateTopicName(topic); {
	case err != nil:
		return nil, usageError{err}
	case len(o.addresses) == 0:
		return nil, newUsageError("--brokers needs at least one address")
	case o.timeout == 0:
		return nil, newUsageError("--timeout must be positive")
	case o.partition < 0:
		return nil, newUsageError("--partition is %d and must not be negative", o.partition)
	}
	client, err := o.newClient(command, options...)
	if err != nil {
		return nil, err
	}
	if err := o.waitForTopic(command, client); err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

func (o *brokerOptions) newClient(command *cobra.Command, options ...kgo.Opt) (*kgo.Client, error) {
	credentials, err := o.loadCredentials()
	if err != nil {
		return nil, err
	}
	dial := new(net.Dialer).DialContext
	if credentials != nil {
		dial = credentials.DialTLS
	}
	o.monitor = newBrokerMonitor(command.Context(), dial)
	options = append(options, credentials.ListKafkaOptions()...)
	return kgo.NewClient(append(options,
		kgo.Dialer(o.monitor.dialBroker),
		kgo.SeedBrokers(o.addresses...),
		kgo.ClientID("churnlog-"+command.Name()),
		kgo.RetryBackoffFn(func(int) time.Duration { return brokerRetryDelay }),
		kgo.MetadataMinAge(brokerRetryDelay))...)
}

// newSecondaryClient returns a client for requests that wait for the controller, which would delay
// those of mainClient on a shared connection. mainClient must have received a response.
func (o *brokerOptions) newSecondaryClient(mainClient *kgo.Client, options ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(slices.Concat(mainClient.Opts(), options), kgo.SeedBrokers(*o.monitor.responsiveAddress.Load()))...)
}

func (o *brokerOptions) waitForTopic(command *cobra.Command, client *kgo.Client) error {
	creationDeadline := time.Now().Add(min(topicCreationTimeout, o.timeout/2))
	return o.retryRequest(command, func(ctx context.Context) error {
		err := o.checkTopic(ctx, client)
		if errors.Is(err, metadata.ErrTopicNotFound) && time.Now().Before(creationDeadline) {
			return fmt.Errorf("waiting for topic %q to be created", o.topic)
		}
		return err
	})
}

func (o *brokerOptions) checkTopic(ctx context.Context, client *kgo.Client) error {
	topics, err := kadm.NewClient(client).ListTopics(ctx, o.topic)
	partitionCount := int32(len(topics[o.topic].Partitions))
	switch err := cmp.Or(err, topics.Error()); {
	case errors.Is(err, kerr.UnknownTopicOrPartition):
		return fmt.Errorf("topic %q: %w", o.topic, metadata.ErrTopicNotFound)
	case err != nil:
		return err
	case o.partition >= partitionCount:
		return fmt.Errorf("%w: --partition is %d, and topic %q has partitions 0 to %d",
			errcode.ErrInvalidArgument, o.partition, o.topic, partitionCount-1)
	}
	o.partitionCount = partitionCount
	return nil
}

// retryRequest repeats request until it succeeds, is refused permanently, or --timeout passes.
func (o *brokerOptions) retryRequest(command *cobra.Command, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	display := newProgressDisplay(command.ErrOrStderr())
	defer display.Close()
	lastErr := errors.New("no response")
	for attemptTimeout := firstAttemptTimeout; ; {
		attemptCtx, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
		err := request(attemptCtx)
		cancelAttempt()
		if errors.Is(err, context.DeadlineExceeded) {
			err, attemptTimeout = fmt.Errorf("no response within %s", attemptTimeout), 2*attemptTimeout
		}
		if err != nil && strings.Contains(err.Error(), "tls alert record") { // franz-go has no sentinel for it
			return auth.ErrTLSRequired
		}
		if err != nil && strings.Contains(err.Error(), "remote error: tls: bad certificate") { // nor has crypto/tls
			return auth.ErrInvalidCertificate
		}
		if err == nil || isPermanentRefusal(err) {
			return err
		}
		if ctx.Err() == nil {
			lastErr = err
			display.Update(admin.Progress{Summary: err.Error()})
		}
		select {
		case <-time.After(brokerRetryDelay):
		case <-ctx.Done():
			if command.Context().Err() != nil {
				return errInterrupted
			}
			return fmt.Errorf("topic %q is unavailable through --brokers %s after %s: %w", o.topic, strings.Join(o.addresses, ","), o.timeout, lastErr)
		}
	}
}

func isPermanentRefusal(err error) bool {
	kafkaErr, isKafkaError := errors.AsType[*kerr.Error](err)
	codedErr, hasCode := errors.AsType[*errcode.Error](err)
	return (isKafkaError && !kafkaErr.Retriable) || (hasCode && !codedErr.Retryable)
}

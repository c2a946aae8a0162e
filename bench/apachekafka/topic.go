package apachekafka

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

// CreateTopic waits for every broker, so that each receives replicas, and creates a topic
// unless it exists. A retentionTime of 0 selects Kafka's default.
func (a *Admin) CreateTopic(ctx context.Context, topic string, partitionCount int32, replicaCount int16, retentionTime time.Duration) error {
	settings := map[string]*string{}
	if retentionTime > 0 {
		settings["retention.ms"] = new(strconv.FormatInt(retentionTime.Milliseconds(), 10))
	}
	return a.waitForMetadata(ctx, func(kadm.Metadata) error {
		_, err := a.client.CreateTopic(ctx, partitionCount, replicaCount, settings, topic)
		if errors.Is(err, kerr.TopicAlreadyExists) {
			return nil
		}
		return err
	})
}

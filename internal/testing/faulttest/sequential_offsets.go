package faulttest

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// A sequential committer is the only writer of its consumer group, and fetches the offset
// before each commit. So a commit that takes effect late is fetched before another hides it.
const (
	rotatingCommitterPartition = maxConsumerGroupCount
	retryingCommitterPartition = maxConsumerGroupCount + 1

	sequentialCommitInterval = 20 * time.Millisecond
	// maxAbandonmentTimeout is within the range of ordinary delays, so that commits are abandoned at every stage.
	maxAbandonmentTimeout = 100 * time.Millisecond
)

// startSequentialCommitters starts none if the topic lacks their partitions.
func (w *workload) startSequentialCommitters(ctx context.Context, nodes []*node) error {
	if w.partitionCount <= retryingCommitterPartition {
		return nil
	}
	// franz-go closes its connections to a node that a Metadata response omits, and repeats their requests elsewhere.
	client, err := w.newClient(clientProfiles["tuned"], kgo.MetadataMaxAge(100*time.Millisecond))
	if err != nil {
		return err
	}
	retrying := &offsetClient{workload: w, name: "retrying-committer", connection: retryingConnection{client}, commitTimeout: rawProduceTimeout}
	w.writers.Go(func() {
		for wakeup.Sleep(ctx, sequentialCommitInterval) {
			retrying.fetchAndCommitOffset(retryingCommitterPartition)
		}
	})
	var rotating []*offsetClient
	for _, node := range nodes {
		rotating = append(rotating, w.newOffsetClient(node))
	}
	w.writers.Go(func() { runRotatingCommitter(ctx, rotating) })
	return nil
}

// runRotatingCommitter sends each commit through a random node, and abandons it after a random timeout.
func runRotatingCommitter(ctx context.Context, clients []*offsetClient) {
	for wakeup.Sleep(ctx, sequentialCommitInterval) {
		client := clients[rand.IntN(len(clients))]
		client.commitTimeout = time.Millisecond + rand.N(maxAbandonmentTimeout)
		client.fetchAndCommitOffset(rotatingCommitterPartition)
	}
	for _, client := range clients {
		client.connection.closeSocket()
	}
}

func (c *offsetClient) fetchAndCommitOffset(partition int32) {
	_, _ = c.fetchOffset(partition), c.commitOffset(partition) // the history has the errors
}

// retryingConnection sends requests to the coordinator that franz-go finds, with its retries.
type retryingConnection struct{ client *kgo.Client }

func (c retryingConnection) callAPI(request kmsg.Request, timeout time.Duration) (kmsg.Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	response, err := c.client.Request(ctx, request)
	if err != nil { // not wrapped, because an error code in it is from the search for the coordinator
		return nil, errors.New(err.Error())
	}
	return response, nil
}

// closeSocket does nothing, because the workload closes its franz-go clients.
func (retryingConnection) closeSocket() {}

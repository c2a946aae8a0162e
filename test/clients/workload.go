package clients

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

// workload is the producer and the consumer group of one client. The topic and the
// group have the client's name.
type workload struct {
	schedule
	layout    layout
	client    Client
	testbed   *testbed
	producer  *driver
	consumers []*driver

	stopSending context.CancelFunc
	sentCount   chan int // receives one value when the producer's input is closed

	// The fields of history that endWarmUp sets.
	firstKey        int
	firstGeneration int32
}

// formatValue returns the 1 KiB value of the record with that key.
func formatValue(key int) string { return fmt.Sprintf("%01024d", key) }

// startWorkload creates the topic and starts the drivers, which run until ctx ends.
func (t *testbed) startWorkload(ctx context.Context, client Client) (*workload, error) {
	layout := newLayout(t.config)
	for _, topic := range layout.listTopics(client.Name) {
		if err := t.createTopic(ctx, topic); err != nil {
			return nil, err
		}
	}
	producer, err := t.startProducer(ctx, client, t.login)
	if err != nil {
		return nil, err
	}
	w := &workload{layout: layout, client: client, testbed: t, producer: producer, sentCount: make(chan int, 1)}
	for index := range t.config.ConsumerCount {
		consumer, err := t.startConsumer(ctx, client, index)
		if err != nil {
			return nil, err
		}
		w.consumers = append(w.consumers, consumer)
	}
	w.schedule = schedule{startTime: time.Now(), interval: time.Second / time.Duration(t.config.RecordsPerSecond)}
	ctx, w.stopSending = context.WithCancel(ctx)
	go w.sendRecords(ctx)
	return w, nil
}

func (w *workload) sendRecords(ctx context.Context) {
	key := 0
	for ; wakeup.Sleep(ctx, time.Until(w.getSendTime(key))); key++ {
		if _, err := io.WriteString(w.producer.input, w.layout.formatInput(w.client.Name, key)); err != nil {
			break // The driver has exited, which its events report.
		}
	}
	w.producer.input.Close()
	w.sentCount <- key
}

func (w *workload) getConsumerEvents() [][]event {
	var events [][]event
	for _, consumer := range w.consumers {
		events = append(events, consumer.getEvents())
	}
	return events
}

// waitForProgress waits until records that are due after the call have reached every
// consumer, and have passed through every partition.
func (w *workload) waitForProgress(ctx context.Context) error {
	nextKey := max(w.getNextKey(time.Now()), w.layout.getWarmUpCount())
	return poll.WaitUntil(ctx, func() error {
		resultCount := 0
		for _, event := range w.producer.getEvents() {
			if event.key <= nextKey { // includes the results that name no key
				resultCount++
			}
		}
		if resultCount <= nextKey {
			return fmt.Errorf("the producer reported %d results for the keys 0 to %d", resultCount, nextKey)
		}
		activePartitions := map[int]bool{}
		for index, events := range w.getConsumerEvents() {
			isActive := false
			for event := range filterEvents(consumed, events) {
				if event.key >= nextKey {
					isActive, activePartitions[event.position.partition] = true, true
				}
			}
			if !isActive {
				return fmt.Errorf("consumer %d received no key from %d on", index+1, nextKey)
			}
		}
		if len(w.consumers) > 0 && len(activePartitions) < w.layout.topicCount*w.layout.partitionsPerTopic {
			return fmt.Errorf("only %d partitions delivered a key from %d on", len(activePartitions), nextKey)
		}
		return nil
	})
}

// endWarmUp waits until the group is stable and has a position in every partition.
func (w *workload) endWarmUp(ctx context.Context) error {
	if err := w.waitForProgress(ctx); err != nil {
		return err
	}
	w.firstKey = w.getNextKey(time.Now())
	group, err := w.describeGroup(ctx)
	w.firstGeneration = group.Generation
	return err
}

// describeGroup returns the zero value if there are no consumers.
func (w *workload) describeGroup(ctx context.Context) (admin.ConsumerGroup, error) {
	if len(w.consumers) == 0 {
		return admin.ConsumerGroup{}, nil
	}
	return w.testbed.admin.DescribeConsumerGroup(ctx, w.client.Name)
}

// collectHistory stops the producer and waits until the group has committed the whole log.
func (w *workload) collectHistory(ctx context.Context) (*history, error) {
	w.stopSending()
	select {
	case <-w.producer.exited:
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for the producer to exit: %w", ctx.Err())
	}
	var log topicLog
	for _, topic := range w.layout.listTopics(w.client.Name) {
		partitions, err := w.testbed.readLog(ctx, topic)
		if err != nil {
			return nil, err
		}
		log = append(log, partitions...)
	}
	h := &history{
		schedule: w.schedule, layout: w.layout, sentCount: <-w.sentCount, firstKey: w.firstKey, firstGeneration: w.firstGeneration,
		producerEvents: w.producer.getEvents(), log: log,
	}
	return h, poll.WaitUntil(ctx, func() error {
		h.consumerEvents = w.getConsumerEvents()
		found := h.checkDeliveries()
		if index := found.findAnomaly(skippedDelivery); index >= 0 {
			return fmt.Errorf("%v", found[index])
		}
		group, err := w.describeGroup(ctx)
		if h.lastGeneration = group.Generation; group.Lag > 0 {
			return fmt.Errorf("the committed offsets lag by %d records", group.Lag)
		}
		return err
	})
}

func (w *workload) getVersion(ctx context.Context) (string, error) {
	output, err := w.testbed.newDriverCommand(ctx, w.client, "version").Output()
	if err != nil {
		return "", fmt.Errorf("get the version: %w", err)
	}
	return strings.TrimSpace(string(output)), nil
}

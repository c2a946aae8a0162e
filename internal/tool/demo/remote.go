package demo

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

const (
	historyTopicName   = "history"
	uploadPollInterval = 200 * time.Millisecond
	// evenKeysSkippedCount leaves keys that fill all partitions about equally.
	evenKeysSkippedCount = 60
)

// Comparison has two rebuilds of one node with the same records, before and after their topic got remote storage.
type Comparison struct {
	Local  Rebuild `json:"local"`
	Remote Rebuild `json:"remote"`
}

// StoreTraffic is what all nodes exchanged with the object store during the load without churn, its warm-up included.
type StoreTraffic struct {
	// UploadedBytes is the size of the uploaded segments, which in the long run is that of the appends.
	UploadedBytes int64 `json:"uploaded_bytes"`
	ReadCount     int64 `json:"read_requests"`
	WriteCount    int64 `json:"write_requests"`
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
}

func (t StoreTraffic) subtract(earlier StoreTraffic) *StoreTraffic {
	return &StoreTraffic{
		UploadedBytes: t.UploadedBytes - earlier.UploadedBytes, ReadCount: t.ReadCount - earlier.ReadCount, WriteCount: t.WriteCount - earlier.WriteCount,
		SentBytes: t.SentBytes - earlier.SentBytes, ReceivedBytes: t.ReceivedBytes - earlier.ReceivedBytes,
	}
}

func (r *run) readStoreTraffic(ctx context.Context) (total StoreTraffic, err error) {
	for _, node := range r.cluster.Nodes {
		metrics, err := r.client.GetMetrics(ctx, node.AdminAddress)
		if err != nil {
			return total, err
		}
		total.UploadedBytes += int64(metrics["churnlog_remote_uploaded_bytes_total"])
		total.ReadCount += int64(metrics["churnlog_remote_read_requests_total"])
		total.WriteCount += int64(metrics["churnlog_remote_write_requests_total"])
		total.SentBytes += int64(metrics["churnlog_remote_sent_bytes_total"])
		total.ReceivedBytes += int64(metrics["churnlog_remote_received_bytes_total"])
	}
	return total, nil
}

// enableRemoteStorage sets Config.Store, or else a directory beside the nodes.
func (r *run) enableRemoteStorage(ctx context.Context, localRetention time.Duration, topicNames ...string) error {
	change := admin.RemoteStoreChange{Location: r.Store}
	if change.URL == "" {
		directory, err := filepath.Abs(filepath.Join(r.cluster.Directory, "object-store"))
		if err != nil {
			return err
		}
		if err := os.Mkdir(directory, 0o700); err != nil {
			return err
		}
		change.URL = "file://" + directory
	}
	if _, err := r.client.SetRemoteStore(ctx, change); err != nil {
		return err
	}
	settings := admin.RemoteTopicSettings{HasRemoteStorage: new(true), LocalRetentionMillis: new(localRetention.Milliseconds())}
	for _, name := range topicNames {
		if _, err := r.client.AlterTopic(ctx, name, admin.AlterTopicRequest{TopicSettings: admin.TopicSettings{RemoteTopicSettings: settings}}); err != nil {
			return err
		}
	}
	return nil
}

// waitUntilUploaded returns once no segment is due, and all records are old enough to be.
func (r *run) waitUntilUploaded(ctx context.Context, localRetention time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, r.StepTimeout)
	defer cancel()
	// A leader rolls a segment within a second, and counts it as due within another.
	for earliestEnd := time.Now().Add(localRetention + 2*time.Second); ; time.Sleep(uploadPollInterval) {
		status, err := r.client.GetRemoteStorage(ctx)
		if err != nil {
			return fmt.Errorf("wait for the uploads: %w", err)
		}
		if status.DueBytes == 0 && time.Now().After(earliestEnd) {
			return nil
		}
		r.Observer.ReportProgress(admin.Progress{Summary: "uploaded " + humanize.IBytes(uint64(status.RemoteBytes))})
	}
}

// compareRebuilds sets Report.Comparison, and then reads the uploaded records.
func (r *run) compareRebuilds(ctx context.Context) error {
	if r.HistoryBytes == 0 {
		return nil
	}
	load := r.Load
	load.Topic, load.TopicCount, load.PartitionCount, load.SkippedKeyCount = historyTopicName, 1, len(r.cluster.Nodes), evenKeysSkippedCount
	load.RetentionTime, load.CreatesTopic = 0, true
	r.reportEvent("storing %s per node in the topic %q", humanize.IBytes(uint64(r.HistoryBytes)), load.Topic)
	if err := r.fillTopic(ctx, load, r.HistoryBytes); err != nil {
		return err
	}
	var comparison Comparison
	if err := r.rebuildLastNode(ctx, &comparison.Local); err != nil {
		return err
	}
	r.reportEvent("giving that topic remote storage")
	if err := r.enableRemoteStorage(ctx, time.Millisecond, load.Topic); err != nil {
		return err
	}
	if err := r.waitUntilUploaded(ctx, time.Millisecond); err != nil {
		return err
	}
	if err := r.rebuildLastNode(ctx, &comparison.Remote); err != nil {
		return err
	}
	r.report.Comparison = &comparison
	r.reportEvent("reading that topic from its start")
	load.WarmUp, load.Duration, load.ReaderCount, load.HasBacklogReader = 0, time.Second, 0, true
	_, err := r.runLoad(ctx, load, func(bench.Progress) {})
	return err
}

// rebuildLastNode includes the refill, and leaves Report.Rebuilds unchanged.
func (r *run) rebuildLastNode(ctx context.Context, result *Rebuild) error {
	ctx, cancel := context.WithTimeout(ctx, r.StepTimeout)
	defer cancel()
	node, rebuildCount, stepCount := r.cluster.Nodes[len(r.cluster.Nodes)-1], len(r.report.Rebuilds), len(r.steps)
	defer func() { r.report.Rebuilds, r.steps = r.report.Rebuilds[:rebuildCount], r.steps[:stepCount] }()
	if err := r.waitUntilBalanced(ctx); err != nil {
		return err
	}
	if err := r.rebuildNode(ctx, node); err != nil {
		return err
	}
	err := r.waitForRefill(ctx, node)
	*result = r.report.Rebuilds[rebuildCount]
	return err
}

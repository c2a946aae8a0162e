package faulttest

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// remoteTopicConfigs make a record remote within about two seconds, so that a reader which a fault has delayed needs the store.
var remoteTopicConfigs = []kadm.AlterConfig{
	{Name: "remote.storage.enable", Value: new("true")},
	{Name: "local.retention.ms", Value: new("1")},
	{Name: "segment.bytes", Value: new("4096")},
}

func (t *testbed) enableRemoteStorage(ctx context.Context) error {
	directory, err := filepath.Abs(filepath.Join(t.cluster.Directory, storeLinkName))
	if err != nil {
		return err
	}
	if err := errors.Join(os.Mkdir(filepath.Join(t.cluster.Directory, storeDirectoryName), 0o755), t.linkStore(storeDirectoryName)); err != nil {
		return err
	}
	change := admin.RemoteStoreChange{Location: objectstore.Location{URL: "file://" + directory}, DeletionDelayMillis: new(metadata.MinDeletionDelay.Milliseconds())}
	if _, err := t.admin.SetRemoteStore(ctx, change); err != nil {
		return err
	}
	client, err := kadm.NewOptClient(kgo.SeedBrokers(t.kafkaProxyAddresses...))
	if err != nil {
		return err
	}
	defer client.Close()
	responses, err := client.AlterTopicConfigs(ctx, remoteTopicConfigs, topicName, expiringTopicName)
	for _, response := range responses {
		err = errors.Join(err, response.Err)
	}
	return err
}

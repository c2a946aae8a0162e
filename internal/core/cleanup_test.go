package core_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// The partition is idle afterwards, so no later retention step deletes the file.
func TestExpiredSegmentIsDeletedAfterALostUnlink(t *testing.T) {
	for name, afterFailure := range map[string]func(*coretest.Node){
		"by a retry": func(*coretest.Node) {},
		"by the next process": func(node *coretest.Node) {
			node.Kill()
			node.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			const replicasDirectory = coretest.DataDirectory + "/replicas"
			cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
			topic := cluster.CreateTopic("events", 1, metadata.TopicSettings{RetentionTime: time.Second})
			node, hasFailed := cluster.Nodes[0], false
			node.FS.SetFault(func(operation vfstest.Operation, path string) error {
				if hasFailed || operation != vfstest.OperationRemove || !strings.HasPrefix(path, replicasDirectory) {
					return nil
				}
				hasFailed = true
				return syscall.EIO
			})
			require.NoError(t, node.Append(topic.Groups[0], "value").Err)
			cluster.WaitUntil("the unlink fails", func() bool { return hasFailed })
			require.Positive(t, node.FS.CountBytes(replicasDirectory))

			afterFailure(node)
			cluster.WaitUntil("the segment is deleted", func() bool { return node.FS.CountBytes(replicasDirectory) == 0 })
		})
	}
}

package simulation

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestDamageIsAcceptedOnlyInADeletedBatchThatReadsOmit(t *testing.T) {
	const batchCount, startOffset = 3, 2
	// bufferExpiryTime is the time after which no write buffer hides the file.
	const bufferExpiryTime = 11 * time.Second
	value := strings.Repeat("v", 70<<10) // one block of the segment per batch
	batch := recordbatchtest.EncodeValues(value)
	startPosition := int64(segmentHeaderBytes + startOffset*len(batch))
	for _, test := range []struct {
		name             string
		position         int64
		modelStartOffset int64
		isOmitted        bool
		isAccepted       bool
	}{
		{"file header", segmentHeaderBytes - 1, startOffset, false, false},
		{"last deleted byte", startPosition - 1, startOffset, true, true},
		{"first retained byte", startPosition, startOffset, false, false},
		{"byte that only the replica has deleted", startPosition - 1, startOffset - 1, true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
			groupID := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1}).Groups[0]
			node, r := c.WaitForLeader(groupID), &replicaRecord{history: &history{}}
			for range batchCount {
				require.NoError(t, node.Append(groupID, value).Err)
				r.history.records.appendBatch(batch, 0)
			}
			r.history.records.startOffset = test.modelStartOffset
			status, _ := node.Host.GetStatus(groupID)
			proposal := &replica.Proposal{GroupID: groupID, Command: partition.EncodeTrim(startOffset, c.Simulator.Now())}
			_, err := coretest.Await(node, func(done func(struct{}, error)) {
				node.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() { done(struct{}{}, proposal.Err) })
			})
			require.NoError(t, err)
			c.Simulator.RunFor(bufferExpiryTime)

			file := status.Machine.TakeSnapshot().Files()[0]
			path := filepath.Join(getReplicaDirectory(status.ReplicaID), file.Name)
			require.NoError(t, node.FS.FlipBit(path, test.position))
			damagedValue, _ := readByte(node.FS, path, test.position)
			r.damages = []damage{{&disk{FS: node.FS}, path, test.position, damagedValue}}
			require.ErrorContains(t, r.findDamage(status.Machine), "is still damaged", "no read has found the damage")

			err = status.Machine.ReadFile(file.Name, 0, make([]byte, file.SizeBytes)) // as the scrub does
			require.Equal(t, test.isOmitted, err == nil, "ReadFile: %v", err)
			err = r.findDamage(status.Machine)
			require.Equal(t, test.isAccepted, err == nil, "findDamage: %v", err)
		})
	}
}

package kafka

import (
	"errors"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// forwardedMemoryBytes bounds the batches that leaders have been asked for and that are
// not yet copied to a response.
const forwardedMemoryBytes = 64 * forward.MaxReadBytes

// forwardReads passes the reads that this node could not confirm to their leaders.
// buildQuery returns the query of the target at an index, without its GroupID. The call
// fails only if the connection closes.
func (c *connection) forwardReads(set *readSet, buildQuery func(index int) forward.Query) error {
	if len(set.unconfirmedIndexes) == 0 {
		return nil
	}
	reads := make([]forward.Read, len(set.unconfirmedIndexes))
	for readIndex, index := range set.unconfirmedIndexes {
		reads[readIndex].Query = buildQuery(index)
		reads[readIndex].GroupID = set.targets[index].groupID
	}
	if err := c.server.core.readFromLeaders(c.closeContext, c.writer, reads); err != nil {
		return err
	}
	set.forwardedReads = reads
	for readIndex, index := range set.unconfirmedIndexes {
		t, source, read := &set.targets[index], &set.sources[index], &reads[readIndex]
		switch {
		case read.Err == nil:
			source.leader, source.reader, source.forwarded = read.Leader, read.Reader, read
			t.errorCode = source.checkEpoch(t)
		case errors.Is(read.Err, partition.ErrOffsetOutOfRange):
			t.errorCode = source.refuseOffset(read.Leader)
		}
	}
	return nil
}

// copyBatches appends the whole batches of source that fit into maxBytes to destination.
func copyBatches(destination, source []byte, maxBytes int) []byte {
	sizeBytes := 0
	for sizeBytes < len(source) {
		nextBytes := sizeBytes + recordbatch.Header(source[sizeBytes:]).GetSizeBytes()
		if nextBytes > maxBytes {
			break
		}
		sizeBytes = nextBytes
	}
	return append(destination, source[:sizeBytes]...)
}

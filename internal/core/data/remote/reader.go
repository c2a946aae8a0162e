package remote

import (
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// segmentReader implements segment.RemoteReader for one partition. It is safe for concurrent use.
type segmentReader struct {
	cache     *chunkcache.Cache
	partition objectstore.PartitionID
	// onSuspect receives a segment whose object seems to be missing or damaged.
	onSuspect func(segment.Segment)
}

// getKey uses the ID of the cluster that uploaded remote, which is an ancestor's for the segments that a fork inherits.
func getKey(partition objectstore.PartitionID, remote segment.Segment) objectstore.SegmentKey {
	return objectstore.SegmentKey{
		ClusterID: remote.Object.ClusterID, Partition: partition,
		BaseOffset: remote.BaseOffset, EndOffset: remote.EndOffset, Digest: remote.Object.Digest, IsIndex: remote.IsSummary(),
	}
}

func (r *segmentReader) getObject(remote segment.Segment) chunkcache.Object {
	return chunkcache.Object{Key: getKey(r.partition, remote).String(), SizeBytes: remote.GetObjectBytes()}
}

func (r *segmentReader) ReadAt(remote segment.Segment, position int64, destination []byte) error {
	err := r.cache.ReadAt(r.getObject(remote), position, destination)
	if isLoss(err) {
		r.onSuspect(remote)
	}
	return err
}

func (r *segmentReader) CountCachedBytes(remote segment.Segment, position, maxBytes int64) int64 {
	return r.cache.CountCachedBytes(r.getObject(remote), position, maxBytes)
}

func (r *segmentReader) PrefetchNext(next segment.Segment, readBytes, remainingBytes int64) bool {
	return r.cache.PrefetchNext(r.getObject(next), readBytes, remainingBytes)
}

func (r *segmentReader) ReportDamage(remote segment.Segment, cause error) error {
	object := r.getObject(remote)
	err := fmt.Errorf("%w: %q: %s", objectstore.ErrDamaged, object.Key, cause.Error()) // cause would pass for damage of a local file
	r.cache.ReportDamage(object, err)
	r.onSuspect(remote)
	return err
}

func isLoss(err error) bool {
	return errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrDamaged)
}

package node

import "github.com/churnlog/churnlog/internal/core/data/remote"

func (l *sampleList) addRemoteStorage(stats remote.Stats, deletedObjectCount uint64) {
	*l = append(*l,
		newGauge("remote_local_bytes", stats.LocalBytes, "Local size of the partitions with remote storage that this node leads."),
		newGauge("remote_due_bytes", stats.DueBytes, "Part of that size that exceeds the local retention and waits for its upload."),
		newGauge("remote_stored_bytes", stats.RemoteBytes, "Size of the remote segments of the partitions that this node leads."),
		newGauge("remote_segments", stats.RemoteSegmentCount, "Number of those segments."),
		newFlag("remote_store_failing", stats.IsStoreFailing, "1 if this node cannot read the ID of the cluster's object store."),
		newGauge("remote_lost_objects", stats.LossCount, "Partitions in which this node has found a missing or damaged object."),
		newGauge("remote_cache_bytes", stats.Cache.CachedBytes, "Memory of the cached parts of remote segments."),
		newCounter("remote_uploads_total", stats.UploadCount, "Segments that were uploaded and read back."),
		newCounter("remote_uploaded_bytes_total", stats.UploadedBytes, "Size of those segments."),
		newCounter("remote_failed_uploads_total", stats.FailedUploadCount, "Uploads that failed and were left for a retry."),
		newCounter("remote_cache_misses_total", stats.Cache.MissCount, "Reads that waited for the object store."),
		newCounter("remote_loaded_bytes_total", stats.Cache.LoadedBytes, "Bytes loaded into the cache."),
		newCounter("remote_failed_loads_total", stats.FailedReadCount, "Loads into the cache that failed."),
		newCounter("remote_read_requests_total", stats.Traffic.ReadCount, "GET requests to the object store."),
		newCounter("remote_write_requests_total", stats.Traffic.WriteCount, "PUT, LIST and DELETE requests to it."),
		newCounter("remote_sent_bytes_total", stats.Traffic.SentBytes, "Bytes of objects sent to it."),
		newCounter("remote_received_bytes_total", stats.Traffic.ReceivedBytes, "Bytes of objects received from it."),
		newCounter("remote_deleted_objects_total", deletedObjectCount, "Objects that garbage collection on this node has deleted."),
	)
}

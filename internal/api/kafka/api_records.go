package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/access"
)

// listRecordAPIs returns the APIs of producers and readers. librdkafka 2.0 compresses
// only if the range of Produce includes version 0.
func listRecordAPIs() []*api {
	return []*api{
		newAPI(kmsg.Produce, 0, 12, access.WriteTopic, prepareProduce),
		newAPI(kmsg.Fetch, 4, 17, access.ReadTopic, serveOnLoop((*connection).serveFetch)),
		newAPI(kmsg.ListOffsets, 1, 10, access.DescribeTopic, serveOnLoop((*connection).serveListOffsets)),
		newAPI(kmsg.Metadata, 0, 13, access.DescribeTopic, serveOffloaded((*connection).serveMetadata)),
		newAPI(kmsg.InitProducerID, 0, 5, access.IdempotentWriteCluster, prepareInitProducerID),
		newAPI(kmsg.OffsetForLeaderEpoch, 2, 4, access.DescribeTopic, serveOnLoop((*connection).serveOffsetForLeaderEpoch)),
	}
}

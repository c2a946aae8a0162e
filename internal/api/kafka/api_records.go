package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/access"
)

// listRecordAPIs returns the APIs of producers and readers. librdkafka 2.0 compresses
// only if the range of Produce includes version 0.
func listRecordAPIs() []*api {
	return []*api{
		newAPI(kmsg.Produce, 0, 11, access.WriteTopic, scanProduce, prepareProduce),
		newAPI(kmsg.Fetch, 4, 16, access.ReadTopic, scanFetch, serveOnLoop((*connection).serveFetch)),
		newAPI(kmsg.ListOffsets, 1, 6, access.DescribeTopic, scanListOffsets, serveOnLoop((*connection).serveListOffsets)),
		newAPI(kmsg.Metadata, 0, 12, access.DescribeTopic, scanMetadata, serveOffloaded((*connection).serveMetadata)),
		newAPI(kmsg.InitProducerID, 0, 4, access.IdempotentWriteCluster, scanInitProducerID, serveOffloaded((*connection).serveInitProducerID)),
		newAPI(kmsg.OffsetForLeaderEpoch, 2, 4, access.DescribeTopic, scanOffsetForLeaderEpoch, serveOnLoop((*connection).serveOffsetForLeaderEpoch)),
	}
}

package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/account"
)

// listRecordAPIs returns the APIs of producers and readers. librdkafka 2.0 compresses
// only if the range of Produce includes version 0.
func listRecordAPIs() []*api {
	return []*api{
		newAPI(kmsg.Produce, 0, 11, account.RoleWrite, scanProduce, prepareProduce),
		newAPI(kmsg.Fetch, 4, 16, account.RoleRead, scanFetch, serveOnLoop((*connection).serveFetch)),
		newAPI(kmsg.ListOffsets, 1, 6, account.RoleMonitor, scanListOffsets, serveOnLoop((*connection).serveListOffsets)),
		newAPI(kmsg.Metadata, 0, 12, account.RoleMonitor, scanMetadata, serveOffloaded((*connection).serveMetadata)),
		newAPI(kmsg.InitProducerID, 0, 4, account.RoleWrite, scanInitProducerID, serveOffloaded((*connection).serveInitProducerID)),
		newAPI(kmsg.OffsetForLeaderEpoch, 2, 4, account.RoleMonitor, scanOffsetForLeaderEpoch, serveOnLoop((*connection).serveOffsetForLeaderEpoch)),
	}
}

package kafka

import (
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

func isTransactional(transactionalID *string) bool {
	return transactionalID != nil && *transactionalID != ""
}

func prepareInitProducerID(c *connection, received *call, request kmsg.Request) {
	if isTransactional(request.(*kmsg.InitProducerIDRequest).TransactionalID) {
		serveGroupAPI((*groupCall).initTransactionalProducer)(c, received, request)
	} else {
		serveOffloaded((*connection).serveInitProducerID)(c, received, request)
	}
}

// serveInitProducerID also works without the controller. The view may then be stale, which
// only lets the producer start at any sequence in the newest topics. A producer that asks for a
// higher epoch gets a new ID, as it does from Kafka.
func (c *connection) serveInitProducerID(current *call, request *kmsg.InitProducerIDRequest) error {
	response := request.ResponseKind().(*kmsg.InitProducerIDResponse)
	if denied := current.authorize(""); denied.code != 0 {
		response.ErrorCode, response.ProducerEpoch = denied.code, noValue
	} else {
		view, _ := c.server.views.syncView(c.closeContext)
		response.ProducerID = view.NewProducerID(time.Now(), newRandom())
	}
	return c.output.WriteResponse(current.header, response)
}

// encodeAppend returns the command for batch. t must have been resolved in view.
func encodeAppend(view *metadata.View, t *target, batch recordbatch.Header, digest recordbatch.Digest, now time.Time) []byte {
	if !batch.IsIdempotent() || !view.Supports(version.ProducerOrigins) {
		return partition.EncodeAppend(batch, now)
	}
	origin := findOrigin(view, t, batch.GetProducerID())
	if !view.Supports(version.BatchDigests) {
		return partition.EncodeIdempotentAppend(batch, origin, now)
	}
	return partition.EncodeAppendWithDigest(batch, origin, digest, now)
}

func findOrigin(view *metadata.View, t *target, producerID int64) partition.ProducerOrigin {
	group, _ := view.GetGroup(t.groupID)
	return partition.ProducerOrigin{
		PredatesTopic: view.IsProducerIDBefore(producerID, t.topicEpoch), Generation: group.Origin.Generation,
		AwaitsLateRetry: view.Supports(version.LateRetries),
	}
}

// newRandom returns a generator with a 128-bit seed, for use on one goroutine.
func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

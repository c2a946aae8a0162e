package kafka

import (
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/partition"
)

// transactionRefusal has the one code that librdkafka, like the other clients, reports
// to the application at once when it looks for a transaction coordinator.
var transactionRefusal = newRefusal(kerr.TransactionalIDAuthorizationFailed,
	"churnlog does not support transactions: remove transactional.id")

func isTransactional(transactionalID *string) bool {
	return transactionalID != nil && *transactionalID != ""
}

// serveInitProducerID issues a random ID, so it needs no other node. A producer that
// asks for a higher epoch gets a new ID, as it does from Kafka.
func (c *connection) serveInitProducerID(current *call, request *kmsg.InitProducerIDRequest) error {
	response := request.ResponseKind().(*kmsg.InitProducerIDResponse)
	if isTransactional(request.TransactionalID) {
		response.ErrorCode, response.ProducerEpoch = transactionRefusal.code, noValue
	} else {
		response.ProducerID = partition.NewProducerID(time.Now(), newRandom())
	}
	return c.output.writeResponse(current.header, response)
}

// newRandom returns a generator with a 128-bit seed, for use on one goroutine.
func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

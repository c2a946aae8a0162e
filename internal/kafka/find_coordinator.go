package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const coordinatorTypeTransaction = 1

// groupRefusal is not retriable, so that a consumer fails instead of waiting forever.
var groupRefusal = newRefusal(kerr.UnsupportedVersion,
	"churnlog does not support consumer groups: assign partitions directly")

func (c *connection) serveFindCoordinator(current *call, request *kmsg.FindCoordinatorRequest) error {
	refused := groupRefusal
	if request.CoordinatorType == coordinatorTypeTransaction {
		refused = transactionRefusal
	}
	// Versions 0 to 3 encode the top-level fields, and version 4 encodes Coordinators.
	response := &kmsg.FindCoordinatorResponse{
		Version: request.Version, ErrorCode: refused.code, ErrorMessage: refused.message, NodeID: noValue, Port: noValue,
	}
	for _, key := range request.CoordinatorKeys {
		response.Coordinators = append(response.Coordinators, kmsg.FindCoordinatorResponseCoordinator{
			Key: key, ErrorCode: refused.code, ErrorMessage: refused.message, NodeID: noValue, Port: noValue,
		})
	}
	return c.output.writeResponse(current.header, response)
}

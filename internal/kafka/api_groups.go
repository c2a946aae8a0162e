package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/auth"
)

// listGroupAPIs returns the APIs of consumer groups. librdkafka 2.0 uses lz4 only if
// the range of FindCoordinator includes version 0.
func listGroupAPIs() []*api {
	return []*api{
		newAPI(kmsg.FindCoordinator, 0, 4, auth.RoleRead, scanFindCoordinator, serveInOrder((*connection).serveFindCoordinator)),
	}
}

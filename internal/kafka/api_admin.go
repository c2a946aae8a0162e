package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/auth"
)

// listAdminAPIs returns the APIs of admin programs.
func listAdminAPIs() []*api {
	return []*api{
		newAPI(kmsg.CreateTopics, 0, 7, auth.RoleAdmin, scanCreateTopics, serveInOrder((*connection).serveCreateTopics)),
		newAPI(kmsg.DeleteTopics, 0, 6, auth.RoleAdmin, scanDeleteTopics, serveInOrder((*connection).serveDeleteTopics)),
	}
}

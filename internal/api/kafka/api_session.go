package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/access"
)

// listSessionAPIs returns the APIs that set up a connection.
func listSessionAPIs() []*api {
	return []*api{
		newAPI(kmsg.ApiVersions, 0, 4, access.Permission{}, prepareAPIVersions),
		newAPI(kmsg.SASLHandshake, 0, 1, access.Permission{}, prepareSASLHandshake),
		newAPI(kmsg.SASLAuthenticate, 0, 2, access.Permission{}, prepareSASLAuthenticate),
	}
}

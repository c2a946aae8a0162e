package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/account"
)

// listSessionAPIs returns the APIs that set up a connection.
func listSessionAPIs() []*api {
	return []*api{
		newAPI(kmsg.ApiVersions, 0, 4, account.RoleNone, scanAPIVersions, serveOnLoop((*connection).serveAPIVersions)),
		newAPI(kmsg.SASLHandshake, 0, 1, account.RoleNone, scanSASLHandshake, prepareSASLHandshake),
		newAPI(kmsg.SASLAuthenticate, 0, 2, account.RoleNone, scanSASLAuthenticate, prepareSASLAuthenticate),
	}
}

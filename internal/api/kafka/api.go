package kafka

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/access"
)

// prepareFunc sets received.respond, and optionally received.start. It runs on the reader, which
// may be offloaded. Byte slices in request, unlike strings, are valid only until it returns.
type prepareFunc func(c *connection, received *call, request kmsg.Request)

// api is one request type that the server implements and advertises.
type api struct {
	key                    kmsg.Key
	minVersion, maxVersion int16
	// permission is what a request needs for each resource that it names. It is zero for the APIs of the login.
	permission   access.Permission
	prepare      prepareFunc
	requestCount atomic.Uint64
}

func newAPI(key kmsg.Key, minVersion, maxVersion int16, permission access.Permission, prepare prepareFunc) *api {
	return &api{key: key, minVersion: minVersion, maxVersion: maxVersion, permission: permission, prepare: prepare}
}

// listAPIs returns the supported APIs by ascending key.
func listAPIs() []*api {
	apis := slices.Concat(listSessionAPIs(), listRecordAPIs(), listGroupAPIs(), listTransactionAPIs(), listAdminAPIs())
	slices.SortFunc(apis, func(a, b *api) int { return cmp.Compare(a.key, b.key) })
	return apis
}

func (s *Server) findAPI(key kmsg.Key) *api {
	for _, api := range s.apis {
		if api.key == key {
			return api
		}
	}
	return nil
}

func (a *api) requiresLogin() bool { return a.permission != access.Permission{} }

func (a *api) supportsVersion(version int16) bool {
	return a.minVersion <= version && version <= a.maxVersion
}

func (a *api) describeVersions() kmsg.ApiVersionsResponseApiKey {
	return kmsg.ApiVersionsResponseApiKey{ApiKey: a.key.Int16(), MinVersion: a.minVersion, MaxVersion: a.maxVersion}
}

// serveOnLoop runs serve on the writer after all earlier requests are answered.
// serve may wait, so their responses are flushed first.
func serveOnLoop[Request kmsg.Request](serve func(*connection, *call, Request) error) prepareFunc {
	return func(c *connection, received *call, request kmsg.Request) {
		received.respond = func() error {
			if err := c.output.Flush(); err != nil {
				return err
			}
			return serve(c, received, request.(Request))
		}
	}
}

// serveOffloaded is serveOnLoop for a function that may block, and uses nothing that the loop owns.
func serveOffloaded[Request kmsg.Request](serve func(*connection, *call, Request) error) prepareFunc {
	return serveOnLoop(func(c *connection, current *call, request Request) (err error) {
		current.mayBlock = true
		c.writer.Offload(func() { err = serve(c, current, request) })
		return err
	})
}

func (c *connection) serveAPIVersions(current *call, request *kmsg.ApiVersionsRequest) error {
	response := request.ResponseKind().(*kmsg.ApiVersionsResponse)
	for _, api := range c.server.apis {
		response.ApiKeys = append(response.ApiKeys, api.describeVersions())
	}
	announceTransactionFeature(response)
	announceGroupFeature(response, c.server.config.Cluster.GetView())
	announceClusterVersion(response, c.server.config.Cluster.GetView())
	return c.output.WriteResponse(current.header, response)
}

// refuseAPIVersions answers an ApiVersions request of an unknown version in the
// format of version 0, so that the client can retry on the same connection.
func (c *connection) refuseAPIVersions(apiVersions *api, received *call) {
	c.answerCall(received, &kmsg.ApiVersionsResponse{
		ErrorCode: kerr.UnsupportedVersion.Code,
		ApiKeys:   []kmsg.ApiVersionsResponseApiKey{apiVersions.describeVersions()},
	})
}

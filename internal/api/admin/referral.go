package admin

import (
	"net/http"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// memberAddressHeader names a node that can serve a request which an empty node has refused.
const memberAddressHeader = "Churnlog-Member-Address"

// referToMember adds memberAddressHeader to the responses of an empty node. It is for
// recovery routes, because such a node cannot join until the recovery is over. Other
// routes make the client wait for the join instead. It precedes the login, because an
// empty node knows no user.
func (s *server) referToMember(pattern string, handler http.HandlerFunc) http.HandlerFunc {
	if !strings.Contains(pattern, " /v1/recover/") {
		return handler
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		if s.Core.Agent.GetView() != nil {
			handler(writer, request)
			return
		}
		address, err := sched.Await(request.Context(), s.Loop, func(done func(string, error)) {
			done(s.Core.Agent.GetMemberAdminAddress(), nil)
		})
		if err == nil && address != "" {
			writer.Header().Set(memberAddressHeader, address)
		}
		handler(writer, request)
	}
}

// learnReferral appends the address in memberAddressHeader, if any, to the queue.
func (c *Client) learnReferral(response *http.Response) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if address := response.Header.Get(memberAddressHeader); address != "" && !slices.Contains(c.addresses, address) {
		c.addresses = append(c.addresses, address)
	}
}

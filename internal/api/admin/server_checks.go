package admin

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// clusterIDHeader names the cluster that a request is meant for. Addresses are reused,
// and a node ID of one cluster selects an unrelated node in another.
const clusterIDHeader = "Churnlog-Cluster-Id"

var crossOriginProtection = http.NewCrossOriginProtection()

func (s *server) checkRequest(request *http.Request) error {
	return cmp.Or(checkOrigin(request), s.checkHost(request), s.checkClusterID(request))
}

// checkOrigin refuses a change that a foreign web page makes a browser request.
func checkOrigin(request *http.Request) error {
	if err := crossOriginProtection.Check(request); err != nil {
		return fmt.Errorf("%w: %w", errForbiddenOrigin, err)
	}
	return nil
}

// checkHost refuses a web page whose author has rebound its DNS name to this node, which
// makes it same-origin. Its reads look like those of any client, so a request over loopback
// must always name a host of this node. On a secured cluster the page has no credentials.
func (s *server) checkHost(request *http.Request) error {
	host := (&url.URL{Host: request.Host}).Hostname()
	_, parseErr := netip.ParseAddr(host)
	isHost := func(name string) bool { return strings.EqualFold(name, host) }
	if s.Authenticator != nil || host == "" || parseErr == nil || isHost("localhost") || slices.ContainsFunc(s.Hosts, isHost) {
		return nil
	}
	if request.Header.Get("Origin") != "" || request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).IP.IsLoopback() {
		return fmt.Errorf("%w: host %.80q is not an IP address, localhost or the host of --admin-advertise", errForbiddenOrigin, host)
	}
	return nil
}

func (s *server) checkClusterID(request *http.Request) error {
	expected, view := request.Header.Get(clusterIDHeader), s.Core.Agent.GetView()
	if expected != "" && view != nil && expected != view.ClusterID.String() {
		if s.Authenticator != nil { // the client has not logged in yet
			return errWrongCluster
		}
		return fmt.Errorf("%w: expected %q, actual %q", errWrongCluster, expected, view.ClusterID)
	}
	return nil
}

package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
)

// clusterIDHeader names the cluster that a request is meant for. Addresses are reused,
// and a node ID of one cluster selects an unrelated node in another.
const clusterIDHeader = "Churnlog-Cluster-Id"

var crossOriginProtection = http.NewCrossOriginProtection()

func (s *server) checkRequest(request *http.Request) error {
	return cmp.Or(checkOrigin(request), s.checkClusterID(request))
}

// checkOrigin refuses a change that a foreign web page makes a browser request.
func checkOrigin(request *http.Request) error {
	if err := crossOriginProtection.Check(request); err != nil {
		return fmt.Errorf("%w: %w", errForbiddenOrigin, err)
	}
	if request.Header.Get("Origin") == "" || request.Method == http.MethodGet || request.Method == http.MethodHead {
		return nil
	}
	// A page counts as same-origin once its author rebinds its DNS name to this node.
	host := (&url.URL{Host: request.Host}).Hostname()
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" {
		return fmt.Errorf("%w: a browser must send changes to an IP address or localhost, not to %q", errForbiddenOrigin, host)
	}
	return nil
}

func (s *server) checkClusterID(request *http.Request) error {
	expected, view := request.Header.Get(clusterIDHeader), s.Core.Agent.GetView()
	if expected != "" && view != nil && expected != view.ClusterID.String() {
		return fmt.Errorf("%w: expected %q, actual %q", errWrongCluster, expected, view.ClusterID)
	}
	return nil
}

package monitoring

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

func TestDashboardNamesNodeWithClockSkew(t *testing.T) {
	t.Parallel()
	cluster, mux := newMockCluster(t), http.NewServeMux()
	mux.Handle("/", newMockHandler(t, cluster))
	mux.Handle("GET /dashboard/overview", serveMockDocument(t, func() admin.DashboardOverview {
		overview := cluster.buildOverview()
		overview.Cluster.Warnings = []string{"nodes with clock skew: skewed-host (ID 1) is 1m0s ahead"}
		node := &overview.Cluster.Nodes[0]
		node.Name, node.Problems = "skewed-host", []string{controller.ProblemClockSkew}
		overview.Cluster.Nodes = overview.Cluster.Nodes[:3]
		return overview
	}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	b := startBrowser(t)
	b.runActions(chromedp.Navigate(server.URL))
	b.waitForText(".health", `skewed-host \(ID 1\) is 1m0s ahead`)
	b.waitForText(".zones", `skewed-host #\d+ clock-skew`)
}

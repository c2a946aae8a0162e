package monitoring

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/api/dashboard"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
)

// similarNames are names of both topics and consumer groups.
var similarNames = []string{"orders", "Orders", "orders/eu", "host-1", "online", `"orders"`, `orders\`}

// openSmallMock shows page for three nodes, of which host-1 and host-2 have full disks.
func openSmallMock(t *testing.T, page string) *browser {
	overview := admin.DashboardOverview{ServedBy: "host-1", Cluster: admin.Cluster{ControllerLeader: "host-1", Blockers: []string{}}}
	topics := admin.DashboardTopics{Nodes: map[identity.NodeID]admin.DashboardNode{}}
	for index, problems := range [][]string{{"disk-full"}, {"disk-full"}, nil} {
		node := admin.Node{Name: formatHost(index + 1), NodeID: identity.NodeID(index + 1), State: admin.NodeActive, IsLive: true, Problems: problems}
		overview.Cluster.Nodes = append(overview.Cluster.Nodes, node)
		overview.Loads = append(overview.Loads, telemetry.NodeLoad{NodeID: node.NodeID})
		topics.Nodes[node.NodeID] = admin.DashboardNode{Name: node.Name, IsLive: true}
	}
	for index, voterIDs := range [][]identity.NodeID{{1}, {3, 1, 2}, {3}} {
		topics.Partitions = append(topics.Partitions, admin.DashboardPartition{Topic: "events", Partition: int32(index), LeaderID: voterIDs[0], VoterIDs: voterIDs})
	}
	var consumers admin.DashboardConsumers
	for _, name := range similarNames {
		topics.Topics = append(topics.Topics, admin.Topic{Name: name})
		topics.Partitions = append(topics.Partitions, admin.DashboardPartition{Topic: name, LeaderID: 3, VoterIDs: []identity.NodeID{3}})
		consumers.Measured = append(consumers.Measured, admin.ConsumerGroup{
			ConsumerGroupSummary: admin.ConsumerGroupSummary{Name: name}, Partitions: []admin.ConsumerGroupPartition{{Topic: "orders"}},
		})
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", dashboard.ServePage)
	mux.HandleFunc("GET /assets/{name}", dashboard.ServeAsset)
	mux.Handle("GET /dashboard/overview", serveMockDocument(t, func() admin.DashboardOverview { return overview }))
	mux.Handle("GET /dashboard/topics", serveMockDocument(t, func() admin.DashboardTopics { return topics }))
	mux.Handle("GET /dashboard/consumers", serveMockDocument(t, func() admin.DashboardConsumers { return consumers }))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(server.URL + "#" + page))
	return b
}

func TestLinkSelectsOnlyItsOwnGroupOrTopic(t *testing.T) {
	t.Parallel()
	b := openSmallMock(t, "consumers")
	for _, page := range []struct{ name, title, suffix string }{{"consumers", "Consumer groups", ""}, {"topics", "Topics", "/0"}} {
		b.openPage(page.name)
		for index, name := range similarNames {
			link := selectInCard(page.title, fmt.Sprintf("tbody tr:nth-child(%d) a", index+1))
			b.waitForText(link, "^"+regexp.QuoteMeta(name)+"$")
			b.clickElement(link)
			b.waitForText("section:has(input:focus) td:first-child", "^"+regexp.QuoteMeta(name+page.suffix)+"$")
		}
	}
}

func TestNodeWithoutAppendsHasNoLatency(t *testing.T) {
	t.Parallel()
	openSmallMock(t, "nodes").waitForText("tbody tr:first-child", "0/s 0 B/s – –$")
}

func TestPartitionWithAFullLeaderOrMajorityIsNotOnline(t *testing.T) {
	t.Parallel()
	openSmallMock(t, "topics?filter=events").waitForText(selectInCard("Partitions", "td:nth-child(-n+2)"),
		"^events/0 disk-full events/1 disk-full events/2 online$")
}

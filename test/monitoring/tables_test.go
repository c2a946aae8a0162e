package monitoring

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/api/dashboard"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
)

// similarNames are names of both topics and consumer groups.
var similarNames = []string{"orders", "Orders", "orders/eu", "host-1", "online", `"orders"`, `orders\`}

var longTopicName = strings.Repeat("long-", 49)

// openSmallMock shows page for three nodes, of which host-1 and host-2 have full disks. A topic is being created.
func openSmallMock(t *testing.T, page string) *browser {
	overview := admin.DashboardOverview{ServedBy: "host-1", Cluster: admin.Cluster{
		ControllerLeader: "host-1", Blockers: []string{}, Writes: admin.Writes{IsWorking: true},
		LeaderlessGroupCount: 1, UnderReplicatedGroupCount: 1, CreatingGroupCount: 1,
	}}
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
	topics.Partitions = append(topics.Partitions, admin.DashboardPartition{Topic: longTopicName, Partition: 17, VoterIDs: []identity.NodeID{3}, IsCreating: true})
	var consumers admin.DashboardConsumers
	for _, name := range similarNames {
		topics.Topics = append(topics.Topics, admin.Topic{Name: name})
		topics.Partitions = append(topics.Partitions, admin.DashboardPartition{Topic: name, LeaderID: 3, VoterIDs: []identity.NodeID{3}})
		consumers.Measured = append(consumers.Measured, admin.ConsumerGroup{
			ConsumerGroupSummary: admin.ConsumerGroupSummary{Name: name}, Partitions: []admin.ConsumerGroupPartition{{Topic: "orders"}},
		})
	}
	consumers.Measured = append(consumers.Measured, admin.ConsumerGroup{
		ConsumerGroupSummary: admin.ConsumerGroupSummary{Name: "z\n\u202eorders"}, Partitions: []admin.ConsumerGroupPartition{},
	})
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

func TestControlCharactersInANameAreEscaped(t *testing.T) {
	t.Parallel()
	openSmallMock(t, "consumers").waitForText(selectInCard("Consumer groups", "tbody tr:last-child a"), `^z\\u000a\\u202eorders$`)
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

func TestTopicCreationRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	b := openSmallMock(t, "overview")
	b.waitForText("#notices, .health h2", "^Changing$")
	b.openPage("topics")
	b.waitForText("tbody", "long-/17 creating")
}

func TestLongTopicNameLeavesThePartitionIndexVisible(t *testing.T) {
	t.Parallel()
	b := openSmallMock(t, "topics?filter=long")
	cell := selectInCard("Partitions", "td")
	b.waitForText(cell, "^"+longTopicName+"/17 ")
	require.Zero(t, evaluateScript[int](b, fmt.Sprintf("(cell => cell.scrollWidth - cell.clientWidth)(document.querySelector(%q))", cell)))
}

func TestTypedFiltersOutlastLinksAndAReload(t *testing.T) {
	t.Parallel()
	b := openSmallMock(t, "topics")
	b.runActions(chromedp.SendKeys(chromedp.CSS(selectInCard("Topics", "input")), "online"), chromedp.SendKeys(chromedp.CSS(selectInCard("Partitions", "input")), "events/2"))
	const firstCells, typedRows = "td:first-child", "^online events/2$"
	b.waitForText(firstCells, typedRows)

	b.clickElement("tbody a")
	b.waitForText(firstCells, "^online online/0$")
	evaluateScript[any](b, "history.back(), 0")
	b.waitForText(firstCells, typedRows)

	b.openPage("nodes")
	b.openPage("topics")
	b.waitForText(firstCells, typedRows)

	b.runActions(chromedp.Reload())
	b.waitForText(firstCells, typedRows)
}

func TestTopShowsTheSelectedRange(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(startMock(t) + "#top"))
	b.waitForText(selectInCard("Traffic", "dl"), "^Appended 120 MiB/s Fetched 360 MiB/s .* Slowest 1% 93 ms Mostly on host-7 Mostly in wal_sync$")
	b.waitForText(selectInCard("Busiest users", "tbody"), "^"+regexp.QuoteMeta(markupName)+" 30 MiB/s 90 MiB/s 25% ")
	b.waitForText(selectInCard("Throttled clients", "tbody"), "^"+regexp.QuoteMeta(markupName+" quota "+markupName+" – 2.50 "))
	b.clickElement(".ranges label")
	b.waitForText(selectInCard("Busiest topics", "tbody"), "^topic-0 2.5 MiB/s 7.5 MiB/s 25% topic-1 ")
	b.clickElement(selectInCard("Busiest partitions", "tbody a"))
	b.waitForText(selectInCard("Partitions", "td:first-child"), "^topic-0/0$")
}

package monitoring

import (
	"net/url"
	"regexp"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/fetch"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const markupName = `<img src=x onerror="alert(1)">&amp;/#?`

// answerLoginPrompts enters the credentials of readerName into the browser's dialog, and counts the dialogs.
func (b *browser) answerLoginPrompts() *atomic.Int32 {
	var promptCount atomic.Int32
	// A call fails only if the page has abandoned the request.
	handleEvent := func(event any) {
		switch event := event.(type) {
		case *fetch.EventRequestPaused:
			_, _ = chromedp.Call(b.ctx, fetch.ContinueRequest, fetch.ContinueRequestParams{RequestID: event.RequestID})
		case *fetch.EventAuthRequired:
			promptCount.Add(1)
			response := &fetch.AuthChallengeResponse{Response: "ProvideCredentials", Username: readerName, Password: authtest.Password}
			_, _ = chromedp.Call(b.ctx, fetch.ContinueWithAuth, fetch.ContinueWithAuthParams{RequestID: event.RequestID, AuthChallengeResponse: response})
		}
	}
	require.NoError(b.t, chromedp.Listen(b.ctx, func(event any) { go handleEvent(event) }))
	_, err := chromedp.Call(b.ctx, fetch.Enable, fetch.EnableParams{HandleAuthRequests: new(true)})
	require.NoError(b.t, err)
	return &promptCount
}

func TestDashboardFollowsARebuild(t *testing.T) {
	t.Parallel()
	c, b := startSecuredCluster(t, 4), startBrowser(t)
	c.appendRecords(20_000)
	var offsets kadm.Offsets
	offsets.AddOffset(topicName, 1, 19_000, -1)
	require.NoError(t, poll.WaitUntil(c.ctx, func() error { return kadm.NewClient(c.kafka).CommitAllOffsets(c.ctx, markupName, offsets) }))
	c.startLoad()
	topic, err := c.admin.GetTopic(c.ctx, topicName)
	require.NoError(t, err)
	members := topic.Partitions[0].Members
	rebuilt, observer := c.findNode(members[0].Name), c.findNode(members[1].Name)

	promptCount := b.answerLoginPrompts()
	b.runActions(chromedp.Navigate(c.GetDashboardURL(observer)))
	b.waitForText(".health", `^Healthy .* Live nodes 4 / 4 Groups \d+ Leaderless 0 `)
	b.waitForText(selectInCard("Append latency", "dl"), `^p50 [\d.]+ m?s .* Slowest node host-\d Requests [\d.]+/s Appended \d`)
	b.openPage("top")
	b.waitForText("main", `Mostly on host-\d Mostly in \w+ .* events [\d.]+ .iB/s .* events/0 .* User .* Node .* host-\d `)
	b.saveScreenshot("real-top")
	b.openPage("nodes")
	b.waitForText("tbody", `host-\d #\d zone-. active \d+ \d+ [\d.]+/s .*B/s [\d.]+ m?s \d+% of`)
	b.openPage("topics")
	b.waitForText(selectInCard("Topics", "tbody"), `events active 2 0 0 3 – –`)
	b.waitForText(selectInCard("Partitions", "tbody"), `events/1 online( host-\d){4} \d`)
	b.openPage("consumers")
	b.waitForText(selectInCard("Consumer groups", "tbody"), "^"+regexp.QuoteMeta(markupName)+` Empty classic – 0 \d+ 2[1-9],\d{3}$`)
	b.clickElement("tbody a")
	b.waitForText("section:has(input:focus) tbody", "^"+regexp.QuoteMeta(markupName)+` events/0 – – 2\d,\d{3} 2\d,\d{3} `+
		regexp.QuoteMeta(markupName)+` events/1 – 19,000 20,000 1,000$`)

	b.openPage("moves")
	c.changeSetting("transfer-rate", "1MiB")
	_, err = c.admin.RemoveNode(c.ctx, admin.NodeSelector{Name: rebuilt.Name})
	require.NoError(t, err)
	b.waitForText("tbody", `events/\d `+rebuilt.Name+` #\d host-\d #\d evacuate copying .* [1-9]\d?% of [\d.]+ MiB`)
	b.saveScreenshot("real-moves")
	c.changeSetting("transfer-rate", "1GiB")
	c.kafka.Close() // a removed node waits for its clients
	require.NoError(t, rebuilt.Rejoin(c.ctx))
	require.EqualValues(t, 1, promptCount.Load())

	// The new incarnation shows the history from before its start.
	b.runActions(chromedp.Navigate(c.GetDashboardURL(rebuilt)))
	b.waitForText(".events", rebuilt.Name+` #5 joined .* `+rebuilt.Name+` #\d retired`)
	b.waitForText(".markers", rebuilt.Name+" joined")
	require.Positive(t, evaluateScript[float64](b, `document.querySelector("path.p99_us").getTotalLength()`))
}

func TestDashboardSaysWhenItsDataIsUnreliable(t *testing.T) {
	t.Parallel()
	c, b := startSecuredCluster(t, 3), startBrowser(t)
	observer := c.Nodes[0]
	location := url.URL{Scheme: "https", User: url.UserPassword(readerName, authtest.Password), Host: observer.AdminAddress}
	b.runActions(chromedp.Navigate(location.String()))
	b.waitForText("#notices, .health h2", "^Healthy$")

	c.Nodes[1].Kill()
	b.waitForText(".health", "^Degraded .* Live nodes 2 / 3 .* unreachable nodes that hold replicas: host-2")
	c.Nodes[2].Kill()
	b.waitForText("#notices, .health h2", "^Writes failing: 2 of 2 partitions .* No controller leader answers: .* host-1.* Writes failing$")
	b.waitForText(".events", `host-3 #\d unreachable`)
	b.saveScreenshot("real-no-controller")
	b.openPage("topics")
	b.waitForText("tbody", "^events leaderless 2 2 0 .* events/0 leaderless")
	b.openPage("consumers")
	b.waitForText("#notices", "^No data: .*No controller leader answers")

	b.openPage("nodes")
	require.NoError(t, observer.Signal(syscall.SIGSTOP))
	b.waitForText("#notices, main.stale tbody", `^Stale data from [\d:]+: .* host-1 #1`)
	b.saveScreenshot("real-stale")
	observer.Kill()
	b.waitForText("#notices", observer.AdminAddress+" does not answer")

	require.NoError(t, c.Start(c.ctx))
	b.openPage("overview")
	b.waitForText("#notices, main:not(.stale) .health h2", "^Healthy$")
}

func TestDashboardSaysThatWritesFailOnFullDisks(t *testing.T) {
	t.Parallel()
	c, b := startSecuredCluster(t, 3), startBrowser(t)
	c.startLoad()
	location := url.URL{Scheme: "https", User: url.UserPassword(readerName, authtest.Password), Host: c.Nodes[0].AdminAddress}
	b.runActions(chromedp.Navigate(location.String()))
	figures := selectInCard("Append latency", "dl")
	b.waitForText(figures, `Requests [1-9].* Refusals 0/s$`)

	c.changeSetting("disk-limit", "1%")
	b.waitForText(".health", `^Writes failing 2 of 2 partitions refuse appends \(2 out of disk space\)`)
	b.waitForText(".zones", `host-1 #1 disk-full`)
	b.waitForText(figures, `^p50 – .* Requests 0/s Appended 0 B/s Refusals [\d.]*[1-9]`)
	require.Positive(t, evaluateScript[float64](b, `document.querySelector("path.refusals").getTotalLength()`))
	b.saveScreenshot("real-full-disks")
	b.openPage("topics")
	b.waitForText("#notices", "^Writes failing: ")
	b.waitForText("tbody", "^events disk-full .* events/0 disk-full .* events/1 disk-full .* __controller/0 online")

	c.changeSetting("disk-limit", "97%")
	b.openPage("overview")
	b.waitForText("#notices, .health", "^Healthy Writes work")
}

func TestDashboardOfANodeWithoutACluster(t *testing.T) {
	t.Parallel()
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, NodeCount: 1})
	require.NoError(t, err)
	defer cluster.Close()
	node, b := cluster.Nodes[0], startBrowser(t)
	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilListening(b.ctx))
	b.runActions(chromedp.Navigate(cluster.GetDashboardURL(node)))
	b.waitForText("#notices", "^No data: .*churnlog init")
	for _, page := range pageNames {
		b.openPage(page)
		b.waitForText("#notices", "^No data: .*cluster")
	}
}

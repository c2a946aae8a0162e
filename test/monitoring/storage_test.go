package monitoring

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func TestDashboardShowsUploadsAndALostObject(t *testing.T) {
	t.Parallel()
	c, b, directory := startSecuredCluster(t, 3), startBrowser(t), t.TempDir()
	location := url.URL{Scheme: "https", User: url.UserPassword(readerName, authtest.Password), Host: c.Nodes[0].AdminAddress}
	b.runActions(chromedp.Navigate(location.String()))
	b.openPage("storage")
	b.waitForText("main", "The cluster has no object store")

	c.appendRecords(20_000)
	_, err := c.admin.SetRemoteStore(c.ctx, admin.RemoteStoreChange{Location: objectstore.Location{URL: "file://" + directory}})
	require.NoError(t, err)
	settings := admin.RemoteTopicSettings{HasRemoteStorage: new(true), LocalRetentionMillis: new(int64(1))}
	_, err = c.admin.AlterTopic(c.ctx, topicName, admin.AlterTopicRequest{TopicSettings: admin.TopicSettings{RemoteTopicSettings: settings}})
	require.NoError(t, err)
	b.waitForText("main", `Partitions 2 Local .* Due 0 B Remote [23]\d\S* MiB Nodes with a problem 0 .* host-\d #\d 1 .* MiB`)

	paths, err := filepath.Glob(filepath.Join(directory, "*", "topics", "*", "1", "*.segment"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	_, err = c.admin.VerifyRemoteStorage(c.ctx)
	require.NoError(t, err)
	b.waitForText(selectInCard("Lost objects", "tbody"), `^events/1 [\d,]+ object not found`)
	b.saveScreenshot("real-storage")
	b.openPage("overview")
	b.waitForText(".health", "^Objects lost .* churnlog topic trim events")
}

package monitoring

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	promapi "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	prometheusDirectory = "../../deploy/prometheus/"
	grafanaPath         = "../../deploy/grafana/churnlog.json"
)

var (
	selectorPattern = regexp.MustCompile(`\b((?:churnlog|process)_\w+|up\b)(\{[^}]*\})?`)
	groupingPattern = regexp.MustCompile(`\bby \(([^)]+)\)`)
)

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func runPromtool(t *testing.T, arguments ...string) {
	output, err := exec.Command("promtool", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func listMatches(pattern, text string) map[string]bool {
	matches := map[string]bool{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		matches[match[1]] = true
	}
	return matches
}

func TestEveryAlertIsValidTestedAndDocumented(t *testing.T) {
	runPromtool(t, "check", "rules", "--lint-fatal", prometheusDirectory+"alerts.yml")
	runPromtool(t, "test", "rules", prometheusDirectory+"alerts_test.yml")
	expected := listMatches(`alert: (\w+)`, readFile(t, prometheusDirectory+"alerts.yml"))
	require.NotEmpty(t, expected)
	require.Equal(t, expected, listMatches(`alertname: (\w+)`, readFile(t, prometheusDirectory+"alerts_test.yml")))
	require.Equal(t, expected, listMatches("(?m)^\\| `(Churnlog\\w+)`", readFile(t, "../../docs/monitoring.md")))
}

type prometheus struct {
	promapi.API
	t   *testing.T
	ctx context.Context
}

// startPrometheus uses the example configuration with the addresses of c, shorter
// intervals, and alerts that fire after 1 s.
func startPrometheus(c *securedCluster) *prometheus {
	t, directory := c.t, c.t.TempDir()
	replacer := strings.NewReplacer("host-1:9094, host-2:9094, host-3:9094", strings.Join(c.ListAdminAddresses(), ", "), "15s", "2s")
	for name, content := range map[string]string{
		"prometheus.yml":    replacer.Replace(readFile(t, prometheusDirectory+"prometheus.yml")),
		"alerts.yml":        regexp.MustCompile(`for: \d+m`).ReplaceAllString(readFile(t, prometheusDirectory+"alerts.yml"), "for: 1s"),
		"churnlog-ca.pem":   readFile(t, authtest.ExportCAFile(t, c.secretFile)),
		"churnlog-password": authtest.Password + "\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	runPromtool(t, "check", "config", filepath.Join(directory, "prometheus.yml"))

	address := nodetest.ReservePorts(t).AdminAddress
	command := exec.CommandContext(c.ctx, "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	command.Dir, command.Stderr = directory, t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the end of c.ctx has killed it
	client, err := api.NewClient(api.Config{Address: "http://" + address})
	require.NoError(t, err)
	return &prometheus{API: promapi.NewAPI(client), t: t, ctx: c.ctx}
}

// waitForSeries waits until query has a result.
func (p *prometheus) waitForSeries(query string) {
	p.t.Helper()
	require.NoError(p.t, poll.WaitUntil(p.ctx, func() error {
		result, _, _, err := p.Query(p.ctx, query, time.Time{})
		if err == nil && len(result.(model.Vector)) == 0 {
			return fmt.Errorf("no series for %s", query)
		}
		return err
	}), query)
}

// checkNames requires that the metrics and labels in query exist.
func (p *prometheus) checkNames(query string) {
	selectors := selectorPattern.FindAllString(query, -1)
	require.NotEmpty(p.t, selectors, query)
	for _, selector := range selectors {
		p.waitForSeries(fmt.Sprintf("last_over_time(%s[1h])", selector))
	}
	for _, match := range groupingPattern.FindAllStringSubmatch(query, -1) {
		for label := range strings.SplitSeq(match[1], ", ") {
			values, _, _, err := p.LabelValues(p.ctx, label, selectors, time.Time{}, time.Time{})
			require.NoError(p.t, err)
			require.NotEmpty(p.t, values, "label %q in %s", label, query)
		}
	}
}

func (p *prometheus) checkRules() {
	rules, err := p.Rules(p.ctx, nil)
	require.NoError(p.t, err)
	require.NotEmpty(p.t, rules.Groups)
	for _, group := range rules.Groups {
		for _, rule := range group.Rules {
			alert := rule.(promapi.AlertingRule)
			require.EqualValues(p.t, promapi.RuleHealthGood, alert.Health, "%s: %s", alert.Name, alert.LastError)
			p.checkNames(alert.Query)
		}
	}
}

func (p *prometheus) checkGrafanaQueries() {
	dashboard := readFile(p.t, grafanaPath)
	require.True(p.t, json.Valid([]byte(dashboard)))
	variables := strings.NewReplacer("$job", "churnlog", "$instance", ".*", "$__rate_interval", "5m")
	queries := listMatches(`"(?:expr|query)": ("(?:[^"\\]|\\.)*[)}]")`, dashboard)
	require.Greater(p.t, len(queries), 30)
	for quoted := range queries {
		var query string
		require.NoError(p.t, json.Unmarshal([]byte(variables.Replace(quoted)), &query))
		query = regexp.MustCompile(`^label_values\((.+), (\w+)\)$`).ReplaceAllString(query, "count by ($2) ($1)")
		p.checkNames(query)
		p.waitForSeries(query)
	}
}

func TestPrometheusScrapesASecuredClusterAndAlerts(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 4)
	c.startLoad()
	p, node := startPrometheus(c), c.Nodes[3]
	selector := admin.NodeSelector{Name: node.Name}
	p.waitForSeries(`sum(up) == 4 and max(churnlog_cluster_healthy) == 1 and count(churnlog_cluster_healthy) == 1`)
	p.waitForSeries(`sum(churnlog_kafka_produce_duration_seconds_count) > 0`)

	for range 3 { // that many link failures count as flapping
		require.NoError(t, node.Signal(syscall.SIGSTOP))
		p.waitForSeries(`churnlog_cluster_unreachable_replicas{node_name="host-4"}`)
		require.NoError(t, node.Signal(syscall.SIGCONT))
		p.waitForSeries(`churnlog_cluster_healthy == 1`)
	}
	p.waitForSeries(`ALERTS{alertname="ChurnlogNodeUnhealthy", alertstate="firing", node_name="host-4", problem="flapping"}`)

	_, err := c.admin.StartMaintenance(c.ctx, selector, time.Hour, false)
	require.NoError(t, err)
	node.Kill()
	p.waitForSeries(`churnlog_cluster_unreachable_replicas{node_name="host-4", state="maintenance"} > 0`)
	_, err = c.admin.EndMaintenance(c.ctx, selector)
	require.NoError(t, err)
	p.waitForSeries(`ALERTS{alertname="ChurnlogNodeUnreachable", alertstate="firing", node_name="host-4"}`)
	p.waitForSeries(`ALERTS{alertname="ChurnlogGroupsUnderReplicated", alertstate="firing"}`)
	p.checkRules()
	p.checkGrafanaQueries()

	_, err = c.admin.RemoveNode(c.ctx, selector)
	require.NoError(t, err)
	p.waitForSeries(`sum(churnlog_cluster_nodes) == 3 unless count({node_name="host-4"})`)

	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	p.waitForSeries(`ALERTS{alertname="ChurnlogControllerLeaderless", alertstate="firing"}`)
	p.waitForSeries(`ALERTS{alertname="ChurnlogGroupsLeaderless", alertstate="firing"}`)
}

func TestNotReadyAlertFiresForASecuredNodeWithoutMetadata(t *testing.T) {
	t.Parallel()
	c := newSecuredCluster(t, 1)
	require.NoError(t, c.Nodes[0].Start())
	p := startPrometheus(c)
	p.waitForSeries(`ALERTS{alertname="ChurnlogNodeNotReady", alertstate="firing"}`)
	// The node could not check the password, so it reveals nothing else.
	p.waitForSeries(`count({__name__=~"(churnlog|go|process)_.*"}) == 1`)
}

package admin

import (
	"net/http"
	"net/http/pprof"

	"github.com/churnlog/churnlog/internal/api/dashboard"
	"github.com/churnlog/churnlog/internal/core/service/access"
)

// listRoutes returns the handler of each pattern, by what the route requires on a secured cluster.
// The handlers of lists omit what the user may not describe, and createTopic authorizes the name in its body.
func (s *server) listRoutes() map[requirement]map[string]http.HandlerFunc {
	return map[requirement]map[string]http.HandlerFunc{
		{}: {
			"GET /healthz":       serveJSON(getLiveness),
			"GET /readyz":        serveJSON(s.getReadiness),
			"GET /readyz/voters": serveJSON(s.getVoterReadiness),
		},
		{access.MonitorCluster}: {
			"GET /{$}":                 dashboard.ServePage,
			"GET /assets/{name}":       dashboard.ServeAsset,
			"GET /dashboard/overview":  serveDocument(s, s.collectOverview),
			"GET /dashboard/moves":     serveDocument(s, s.collectMoves),
			"GET /dashboard/topics":    serveDocument(s, s.newTopicsCollector()),
			"GET /dashboard/top":       serveDocument(s, s.collectTop),
			"GET /dashboard/storage":   serveDocument(s, s.collectRemoteStorage),
			"GET /dashboard/consumers": serveDocument(s, s.newConsumersCollector()),

			metricsRoute: s.Metrics.ServeHTTP,

			"GET /v1/cluster":        serveJSON(s.getQueriedCluster),
			"GET /v1/nodes":          serveJSON(s.listNodes),
			"GET /v1/upgrade":        serveJSON(s.getUpgrade),
			"GET /v1/local/replicas": serveJSON(s.getLocalReplicas),
			"GET /v1/local/changes":  serveJSON(s.getLocalChanges),
			"GET /v1/local/timings":  serveJSON(s.getLocalTimings),

			"GET /v1/top":                 serveJSON(s.getTop),
			"GET /v1/moves":               serveJSON(s.listMoves),
			"GET /v1/remote-storage":      serveJSON(s.getRemoteStorage),
			"GET /v1/config":              serveJSON(s.getSettings),
			"GET /v1/nodes/check-stop":    serveJSON(s.checkStop),
			"GET /v1/nodes/drain-preview": serveJSON(s.previewDrain),
		},
		{access.LogIn}: {
			"GET /v1/view-version":    serveJSON(s.getViewVersion),
			"GET /v1/topics":          serveJSON(s.listTopics),
			"GET /v1/consumer-groups": serveJSON(s.listConsumerGroups),
			"GET /v1/transactions":    serveJSON(s.listTransactions),
		},
		{access.DescribeTopic, access.DescribeTopicConfigs}: {
			"GET /v1/topics/{name}": serveJSON(s.getTopic),
		},
		{access.CreateTopic}: {
			"POST /v1/topics": serveJSON(s.createTopic),
		},
		{access.AlterTopic, access.AlterTopicConfigs, access.DescribeTopicConfigs}: {
			"PATCH /v1/topics/{name}": serveJSON(s.alterTopic),
		},
		{access.DeleteTopic, access.DescribeTopicConfigs}: {
			"DELETE /v1/topics/{name}":    serveJSON(s.deleteTopic),
			"POST /v1/topics/{name}/trim": serveJSON(s.trimTopic),
		},
		{access.DescribeGroup}: {
			"GET /v1/consumer-groups/{name...}": serveJSON(s.getConsumerGroup),
		},
		{access.DescribeTransactionalID}: {
			"GET /v1/transactions/{name...}": serveJSON(s.getTransaction),
		},
		{access.DeleteGroup}: {
			"DELETE /v1/consumer-groups/{name...}": serveJSON(s.deleteConsumerGroup),
		},
		{access.DescribeRules}: {
			"GET /v1/acls": serveJSON(s.listACLs),
		},
		{access.AlterCluster}: {
			"PATCH /v1/acls": serveJSON(s.changeACLs),
		},
		{access.DescribeQuotas}: {
			"GET /v1/quotas": serveJSON(s.listQuotas),
		},
		{access.AlterClusterConfigs}: {
			"PATCH /v1/quotas": serveJSON(s.changeQuotas),
		},
		{access.AdministerCluster}: {
			"GET /debug/pprof/":        pprof.Index,
			"GET /debug/pprof/cmdline": pprof.Cmdline,
			"GET /debug/pprof/profile": pprof.Profile,
			"GET /debug/pprof/symbol":  pprof.Symbol,
			"GET /debug/pprof/trace":   pprof.Trace,

			"GET /v1/users":           serveJSON(s.listUsers),
			"POST /v1/users":          serveJSON(s.createUser),
			"DELETE /v1/users/{name}": serveJSON(s.deleteUser),
			"GET /v1/local/secrets":   serveJSON(s.getLocalSecrets),

			"POST /v1/cluster/init":  serveJSON(s.initCluster),
			"POST /v1/nodes/drain":   serveJSON(s.drainNode),
			"POST /v1/nodes/undrain": serveJSON(s.undrainNode),
			"POST /v1/nodes/remove":  serveJSON(s.removeNode),
			"POST /v1/verify":        s.serveVerify,

			"POST /v1/upgrade/finalize":              serveJSON(s.finalizeUpgrade),
			"POST /v1/topics/{name}/verify-objects":  serveJSON(s.verifyDigests),
			"POST /v1/topics/{name}/transfer-leader": serveJSON(s.transferLeader),

			"POST /v1/nodes/maintenance":     serveJSON(s.startMaintenance),
			"POST /v1/nodes/end-maintenance": serveJSON(s.endMaintenance),
			"PATCH /v1/config":               serveJSON(s.changeSettings),

			"PATCH /v1/remote-storage":             serveJSON(s.setRemoteStore),
			"POST /v1/remote-storage/verify":       serveJSON(s.verifyRemoteStorage),
			"POST /v1/remote-storage/clear-owners": serveJSON(s.clearRemoteOwners),

			"POST /v1/recover/trust-disk": serveJSON(s.trustDisks),
			"GET /v1/recover/plan":        serveJSON(s.planRecovery),
			"POST /v1/recover/apply":      serveJSON(s.applyRecovery),
		},
	}
}

package admin

import (
	"net/http"
	"net/http/pprof"

	"github.com/churnlog/churnlog/internal/api/dashboard"
	"github.com/churnlog/churnlog/internal/core/service/access"
)

// Each of these has the handlers of one group of routes.
type (
	nodeService    struct{ *backend }
	topicService   struct{ *backend }
	clusterService struct{ *backend }
	// coordinatorService serves consumer groups and transactions.
	coordinatorService struct{ *backend }
	// accessService serves users, ACLs, quotas and secrets.
	accessService    struct{ *backend }
	dashboardService struct {
		*backend
		nodes        *nodeService
		coordinators *coordinatorService
	}
)

func newDashboardService(shared *backend) *dashboardService {
	return &dashboardService{backend: shared, nodes: &nodeService{shared}, coordinators: &coordinatorService{shared}}
}

// listRoutes returns the handler of each pattern, by what the route requires on a secured cluster.
// The handlers of lists omit what the user may not describe, and createTopic authorizes the name in its body.
func (s *server) listRoutes() map[requirement]map[string]http.HandlerFunc {
	nodes, topics, cluster := &nodeService{s.backend}, &topicService{s.backend}, &clusterService{s.backend}
	coordinators, principals := &coordinatorService{s.backend}, &accessService{s.backend}
	pages := newDashboardService(s.backend)
	return map[requirement]map[string]http.HandlerFunc{
		{}: {
			"GET /healthz":       serveJSON(getLiveness),
			"GET /readyz":        serveJSON(s.getReadiness),
			"GET /readyz/voters": serveJSON(s.getVoterReadiness),
		},
		{access.MonitorCluster}: {
			"GET /{$}":                 dashboard.ServePage,
			"GET /assets/{name}":       dashboard.ServeAsset,
			"GET /dashboard/overview":  serveDocument(s.backend, pages.collectOverview),
			"GET /dashboard/moves":     serveDocument(s.backend, pages.collectMoves),
			"GET /dashboard/topics":    serveDocument(s.backend, pages.newTopicsCollector()),
			"GET /dashboard/top":       serveDocument(s.backend, pages.collectTop),
			"GET /dashboard/storage":   serveDocument(s.backend, cluster.collectRemoteStorage),
			"GET /dashboard/consumers": serveDocument(s.backend, pages.newConsumersCollector()),

			metricsRoute: s.Metrics.ServeHTTP,

			"GET /v1/cluster":        serveJSON(cluster.getQueriedCluster),
			"GET /v1/nodes":          serveJSON(nodes.listNodes),
			"GET /v1/upgrade":        serveJSON(cluster.getUpgrade),
			"GET /v1/local/replicas": serveJSON(cluster.getLocalReplicas),
			"GET /v1/local/changes":  serveJSON(nodes.getLocalChanges),
			"GET /v1/local/timings":  serveJSON(cluster.getLocalTimings),

			"GET /v1/top":                 serveJSON(pages.getTop),
			"GET /v1/moves":               serveJSON(nodes.listMoves),
			"GET /v1/remote-storage":      serveJSON(cluster.getRemoteStorage),
			"GET /v1/config":              serveJSON(cluster.getSettings),
			"GET /v1/nodes/check-stop":    serveJSON(nodes.checkStop),
			"GET /v1/nodes/drain-preview": serveJSON(nodes.previewDrain),
		},
		{access.LogIn}: {
			"GET /v1/view-version":    serveJSON(cluster.getViewVersion),
			"GET /v1/topics":          serveJSON(topics.listTopics),
			"GET /v1/consumer-groups": serveJSON(coordinators.listConsumerGroups),
			"GET /v1/transactions":    serveJSON(coordinators.listTransactions),
		},
		{access.DescribeTopic, access.DescribeTopicConfigs}: {
			"GET /v1/topics/{name}": serveJSON(topics.getTopic),
		},
		{access.CreateTopic}: {
			"POST /v1/topics": serveJSON(topics.createTopic),
		},
		{access.AlterTopic, access.AlterTopicConfigs, access.DescribeTopicConfigs}: {
			"PATCH /v1/topics/{name}": serveJSON(topics.alterTopic),
		},
		{access.DeleteTopic, access.DescribeTopicConfigs}: {
			"DELETE /v1/topics/{name}":    serveJSON(topics.deleteTopic),
			"POST /v1/topics/{name}/trim": serveJSON(topics.trimTopic),
		},
		{access.DescribeGroup}: {
			"GET /v1/consumer-groups/{name...}": serveJSON(coordinators.getConsumerGroup),
		},
		{access.DescribeTransactionalID}: {
			"GET /v1/transactions/{name...}": serveJSON(coordinators.getTransaction),
		},
		{access.DeleteGroup}: {
			"DELETE /v1/consumer-groups/{name...}": serveJSON(coordinators.deleteConsumerGroup),
		},
		{access.DescribeRules}: {
			"GET /v1/acls": serveJSON(principals.listACLs),
		},
		{access.AlterCluster}: {
			"PATCH /v1/acls": serveJSON(principals.changeACLs),
		},
		{access.DescribeQuotas}: {
			"GET /v1/quotas": serveJSON(principals.listQuotas),
		},
		{access.AlterClusterConfigs}: {
			"PATCH /v1/quotas": serveJSON(principals.changeQuotas),
		},
		{access.AdministerCluster}: {
			"GET /debug/pprof/":        pprof.Index,
			"GET /debug/pprof/cmdline": pprof.Cmdline,
			"GET /debug/pprof/profile": pprof.Profile,
			"GET /debug/pprof/symbol":  pprof.Symbol,
			"GET /debug/pprof/trace":   pprof.Trace,

			"GET /v1/users":           serveJSON(principals.listUsers),
			"POST /v1/users":          serveJSON(principals.createUser),
			"DELETE /v1/users/{name}": serveJSON(principals.deleteUser),
			"GET /v1/local/secrets":   serveJSON(principals.getLocalSecrets),

			"POST /v1/cluster/init":  serveJSON(cluster.initCluster),
			"POST /v1/nodes/drain":   serveJSON(nodes.drainNode),
			"POST /v1/nodes/undrain": serveJSON(nodes.undrainNode),
			"POST /v1/nodes/remove":  serveJSON(nodes.removeNode),
			"POST /v1/verify":        cluster.serveVerify,

			"POST /v1/upgrade/finalize":              serveJSON(cluster.finalizeUpgrade),
			"POST /v1/topics/{name}/verify-objects":  serveJSON(topics.verifyDigests),
			"POST /v1/topics/{name}/transfer-leader": serveJSON(topics.transferLeader),

			"POST /v1/nodes/maintenance":     serveJSON(nodes.startMaintenance),
			"POST /v1/nodes/end-maintenance": serveJSON(nodes.endMaintenance),
			"PATCH /v1/config":               serveJSON(cluster.changeSettings),

			"PATCH /v1/remote-storage":             serveJSON(cluster.setRemoteStore),
			"POST /v1/remote-storage/verify":       serveJSON(cluster.verifyRemoteStorage),
			"POST /v1/remote-storage/clear-owners": serveJSON(cluster.clearRemoteOwners),

			"POST /v1/recover/trust-disk": serveJSON(cluster.trustDisks),
			"GET /v1/recover/plan":        serveJSON(cluster.planRecovery),
			"POST /v1/recover/apply":      serveJSON(cluster.applyRecovery),
		},
	}
}

package audit

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/test/audit/history"
)

// ownSubject is granted from the start, so that a denial of every request is a violation too.
const ownSubject = "own resources"

// resourceProbe sends one request for the resources of owner.
type resourceProbe func(p *prober, owner *application) error

// newResourceProbe returns a resourceProbe whose response has one error code.
func newResourceProbe[Response kmsg.Response](newRequest func(topicName string) kmsg.Request, getErrorCode func(Response) int16) resourceProbe {
	return func(p *prober, owner *application) error {
		_, err := sendAttempt(p, newRequest(owner.getInputTopic()), attemptTimeout, getErrorCode)
		return err
	}
}

// readingProbes change nothing. An application's group has the name of its input topic.
var readingProbes = map[string]resourceProbe{
	"topic list": func(p *prober, owner *application) error { return p.findTopic(owner.getInputTopic()) },
	"committed offsets": func(p *prober, owner *application) error {
		_, err := p.getCommittedOffset(owner.getInputTopic(), choosePartition(owner.getInputTopic()))
		return err
	},
	"records": newResourceProbe(func(name string) kmsg.Request {
		request, fetched := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
		request.ReplicaID, request.Topics = -1, []kmsg.FetchRequestTopic{{Topic: name, Partitions: []kmsg.FetchRequestTopicPartition{fetched}}}
		return request
	}, func(r *kmsg.FetchResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode }),
	"settings": newResourceProbe(func(name string) kmsg.Request {
		return &kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name}}}
	}, func(r *kmsg.DescribeConfigsResponse) int16 { return r.Resources[0].ErrorCode }),
	"members": newResourceProbe(func(name string) kmsg.Request { return &kmsg.DescribeGroupsRequest{Groups: []string{name}} },
		func(r *kmsg.DescribeGroupsResponse) int16 { return r.Groups[0].ErrorCode }),
	"producers": newResourceProbe(func(name string) kmsg.Request {
		return &kmsg.DescribeProducersRequest{Topics: []kmsg.DescribeProducersRequestTopic{{Topic: name, Partitions: []int32{0}}}}
	}, func(r *kmsg.DescribeProducersResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode }),
}

// foreignProbes are sent only for the resources of another application. A list that omits them counts as a denial.
var foreignProbes = map[string]resourceProbe{
	"group list": func(p *prober, owner *application) error {
		response, err := sendAttempt(p, &kmsg.ListGroupsRequest{}, attemptTimeout, func(r *kmsg.ListGroupsResponse) int16 { return r.ErrorCode })
		if err == nil && !slices.ContainsFunc(response.Groups, func(group kmsg.ListGroupsResponseGroup) bool { return group.Group == owner.getInputTopic() }) {
			return kerr.GroupAuthorizationFailed
		}
		return err
	},
	"transaction list": func(p *prober, owner *application) error {
		response, err := sendAttempt(p, kmsg.NewPtrListTransactionsRequest(), attemptTimeout, func(r *kmsg.ListTransactionsResponse) int16 { return r.ErrorCode })
		if err == nil && !slices.ContainsFunc(response.TransactionStates, func(state kmsg.ListTransactionsResponseTransactionState) bool {
			return strings.HasPrefix(state.TransactionalID, owner.name+"-")
		}) {
			return kerr.TransactionalIDAuthorizationFailed
		}
		return err
	},
	"append": func(p *prober, owner *application) error {
		return p.appendRecord(choosePartition(owner.getOutputTopic()))
	},
	"trim": func(p *prober, owner *application) error {
		return p.trimPartition(choosePartition(owner.getOutputTopic()))
	},
	"fencing": func(p *prober, owner *application) error {
		return (&rawProducer{transactionalID: owner.workers[0].transactionalID}).initialize(p)
	},
	"commit": func(p *prober, owner *application) error { return p.commitOffset(owner.getInputTopic()) },
	"group deletion": newResourceProbe(func(name string) kmsg.Request { return &kmsg.DeleteGroupsRequest{Groups: []string{name}} },
		func(r *kmsg.DeleteGroupsResponse) int16 { return r.Groups[0].ErrorCode }),
	"topic creation": newResourceProbe(func(name string) kmsg.Request {
		return &kmsg.CreateTopicsRequest{TimeoutMillis: 1000, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: name + "-new", NumPartitions: 1, ReplicationFactor: minReplicaCount}}}
	}, func(r *kmsg.CreateTopicsResponse) int16 { return r.Topics[0].ErrorCode }),
	"topic deletion": newResourceProbe(func(name string) kmsg.Request {
		return &kmsg.DeleteTopicsRequest{TimeoutMillis: 1000, TopicNames: []string{name}, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: &name}}}
	}, func(r *kmsg.DeleteTopicsResponse) int16 { return r.Topics[0].ErrorCode }),
	"retention": newResourceProbe(func(name string) kmsg.Request {
		return &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name, Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: new("1000")}},
		}}}
	}, func(r *kmsg.IncrementalAlterConfigsResponse) int16 { return r.Resources[0].ErrorCode }),
	"quota": func(p *prober, owner *application) error {
		return p.setQuota("user", owner.name, produceRateKey, 1, attemptTimeout)
	},
	"ACL": func(p *prober, owner *application) error {
		acl := newACL(kmsg.ACLPermissionTypeAllow, kmsg.ACLOperationAll, kmsg.ACLResourceTypeTopic, kmsg.ACLResourcePatternTypePrefixed, owner.name)
		acl.Principal, acl.Host = "User:"+p.endpoint.User, "*"
		_, err := sendAttempt(p, &kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{*acl}}, attemptTimeout, func(r *kmsg.CreateACLsResponse) int16 { return r.Results[0].ErrorCode })
		return err
	},
}

// startIsolationChecks makes the user of each application try to see and change the resources of the others.
func (r *run) startIsolationChecks(writers *workers) {
	addEvent(r.recorder, "grant "+string(history.Succeeded), &r.history.Grants, history.Grant{Interval: r.endInterval(0), Subject: ownSubject, IsAllowed: true, Outcome: history.Succeeded})
	for _, a := range r.applications {
		r.startProber(writers, a.endpoint, false, 300*time.Millisecond, func(p *prober) {
			owner, probes := chooseOne(r.applications), readingProbes
			if owner != a {
				probes = chooseOne([]map[string]resourceProbe{readingProbes, foreignProbes})
			}
			name, subject := chooseOne(slices.Collect(maps.Keys(probes))), ownSubject
			if owner != a {
				subject = name + " of " + owner.name + " by " + a.name
			}
			p.nodeIndex = rand.IntN(r.NodeCount)
			p.expectedErrors = []error{kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed, kerr.TransactionalIDAuthorizationFailed, kerr.ClusterAuthorizationFailed}
			p.requestAccess(permission{subject: subject, probe: func(p *prober) error { return probes[name](p, owner) }})
		})
	}
}

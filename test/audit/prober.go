package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	attemptTimeout = 2 * time.Second
	// anyNode makes a prober choose a node for each request.
	anyNode = -1
)

// prober sends single attempts to a node, whether or not it leads. It bypasses the proxies, which
// could delay the close by which it abandons a request.
type prober struct {
	run       *run
	endpoint  client.Endpoint
	versions  *kversion.Versions
	nodeIndex int
	clients   map[int]*kgo.Client
	// expectedErrors are the codes that are no violation, although a client would not retry them.
	expectedErrors []error
}

// newProber returns a prober that names topics without IDs. With isOld, nodes forward its requests.
func (r *run) newProber(endpoint client.Endpoint, isOld bool) *prober {
	versions := kversion.V2_3_0()
	if !isOld {
		versions = kversion.V3_7_0()
		versions.SetMaxKeyVersion(kmsg.Fetch.Int16(), 12)
		versions.SetMaxKeyVersion(kmsg.OffsetFetch.Int16(), 7)
	}
	return &prober{
		run: r, endpoint: endpoint, versions: versions, nodeIndex: anyNode, clients: map[int]*kgo.Client{},
		expectedErrors: []error{kerr.OffsetOutOfRange, kerr.PolicyViolation},
	}
}

// startProber repeats probe, at intervals of up to maxInterval.
func (r *run) startProber(w *workers, endpoint client.Endpoint, isOld bool, maxInterval time.Duration, probe func(*prober)) {
	w.start(func(stop context.Context) {
		p := r.newProber(endpoint, isOld)
		defer p.close()
		for probe(p); sleepRandomly(stop, maxInterval); {
			probe(p)
		}
	})
}

func (p *prober) close() {
	for _, connected := range p.clients {
		connected.Close()
	}
}

// sendAttempt returns the response with the error of its code. Without a response, the connection is closed before it returns.
func sendAttempt[Response kmsg.Response](p *prober, request kmsg.Request, timeout time.Duration, getErrorCode func(Response) int16) (response Response, err error) {
	index := p.nodeIndex
	if index == anyNode {
		index = rand.IntN(p.run.NodeCount)
	}
	if p.clients[index] == nil {
		endpoint := p.endpoint
		endpoint.Brokers = []string{p.run.testbed.cluster.Nodes[index].KafkaAddress}
		connected, err := endpoint.NewClient(kgo.MaxVersions(p.versions))
		if err != nil {
			return response, err
		}
		p.clients[index] = connected
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	received, err := p.clients[index].SeedBrokers()[0].Request(ctx, request)
	if err != nil {
		p.clients[index].Close()
		delete(p.clients, index)
	} else {
		response = received.(Response)
		err = kerr.ErrorForCode(getErrorCode(response))
	}
	// Every probed topic exists, and librdkafka fails records after 30 s of UNKNOWN_TOPIC_OR_PARTITION.
	if code, isCode := errors.AsType[*kerr.Error](err); isCode && (!code.Retriable || code == kerr.UnknownTopicOrPartition) && !slices.Contains(p.expectedErrors, error(code)) {
		p.run.addViolation("fatal-error", "host-%d answered %s v%d with %v", index+1, kmsg.NameForKey(request.Key()), request.GetVersion(), err)
	}
	return response, err
}

func isDenial(err error) bool {
	return errors.Is(err, kerr.TopicAuthorizationFailed) || errors.Is(err, kerr.GroupAuthorizationFailed) ||
		errors.Is(err, kerr.ClusterAuthorizationFailed) || errors.Is(err, kerr.TransactionalIDAuthorizationFailed)
}

// getOutcome takes a denial, and each of refusals, as a promise that the request has no effect.
func getOutcome(err error, refusals ...error) history.Outcome {
	switch {
	case err == nil:
		return history.Succeeded
	case isDenial(err) || slices.Contains(refusals, err):
		return history.Refused
	}
	return history.Unknown
}

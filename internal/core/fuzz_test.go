package core_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/service/verify"
)

// fields is a document, by field number.
type fields = map[int]any

type rawMethod = transport.Method[cbor.RawMessage, cbor.RawMessage]

func newTopicCreation() controller.Request {
	settings := metadata.TopicSettings{ReplicaCount: 1}
	return controller.Request{CreateTopic: &controller.CreateTopic{ID: identity.Token{1}, Name: "new", PartitionCount: 2, Settings: settings}}
}

// listSampleRequests returns a request for each peer method. Group 2 and replica 2 are the first partition.
func listSampleRequests() map[string]any {
	const fileName = "00000000000000000000.segment"
	join := metadata.Join{Token: identity.Token{1}, Name: "host-2"}
	softUpdate := fields{1: []fields{{1: 1, 2: 9, 3: true}}, 2: []byte{2, 1, 9}}
	wrapForLeader := func(request any) fields { return fields{1: 1, 2: 1, 4: request} }
	return map[string]any{
		"cluster.await_view":    fields{},
		"cluster.find_leaders":  []identity.GroupID{1, 2},
		"cluster.join":          fields{2: join},
		"cluster.poll":          fields{},
		"cluster.probe":         softUpdate,
		"cluster.publish":       softUpdate,
		"cluster.watch":         fields{1: 2, 2: fields{2: 1}, 3: fields{1: 1, 2: 1}},
		"controller.admit":      wrapForLeader(join),
		"controller.read_view":  wrapForLeader(2),
		"controller.report":     wrapForLeader(controller.Report{Groups: []controller.GroupReport{{Committed: metadata.ReportGroup{GroupID: 2}}}}),
		"controller.reserve":    wrapForLeader(fields{1: "node 1"}),
		"controller.status":     wrapForLeader(fields{}),
		"controller.submit":     wrapForLeader(fields{1: newTopicCreation(), 2: 2}),
		"recovery.survey":       fields{},
		"recovery.trust":        fields{1: 1, 2: fields{2: 2}},
		"repair.read":           fields{1: 2, 2: 2, 3: fileName, 4: 1, 5: 30},
		"replica.throttle":      fields{1: 2, 2: 2, 4: fields{1: 2, 2: 1000}},
		"verify.compare_states": 2,
		"verify.digest_files":   fields{1: 2, 2: 2, 3: []fields{{1: fileName, 2: 1, 3: 30}}},
		"verify.digest_state":   fields{1: 2, 2: 2, 3: 1},
	}
}

// isSendable reports whether codec.Marshal accepts document as a cbor.RawMessage.
func isSendable(t *testing.T, document cbor.RawMessage) bool {
	encoder, err := cbor.CoreDetEncOptions().EncMode()
	require.NoError(t, err)
	_, err = encoder.Marshal(document)
	return err == nil
}

func callMethod(node *coretest.Node, method rawMethod, request []byte) ([]byte, error) {
	return coretest.Await(node, func(done func(cbor.RawMessage, error)) {
		method.Call(node.Transport, node.Agent.GetNodeID(), request, time.Second, done)
	})
}

// FuzzPeerCall sends any document to a peer method of a simulated node, which must keep its records.
func FuzzPeerCall(f *testing.F) {
	requests := listSampleRequests()
	methodNames := slices.Sorted(maps.Keys(requests))
	for index, name := range methodNames {
		f.Add(uint8(index), codec.Marshal(requests[name]))
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, request []byte) {
		if !isSendable(t, request) {
			return
		}
		cluster, groupID, members := startPartition(t, coretest.Config{Seed: 1, NodeCount: 1}, 1)
		node := members[0]
		require.NoError(t, node.Append(groupID, "value").Err)
		method := rawMethod{Name: methodNames[int(methodIndex)%len(methodNames)]}
		_, err := callMethod(node, method, request)
		require.NotErrorIs(t, err, transport.ErrUnknownMethod)
		if bytes.Equal(request, codec.Marshal(requests[method.Name])) {
			require.NotErrorIs(t, err, errcode.ErrInvalidArgument, "the seed of %s is outdated", method.Name)
		}
		cluster.Simulator.RunFor(time.Second)
		require.Len(t, node.ReadRecords(groupID), 1)
	})
}

// FuzzPeerResponse makes one node answer every call of a method with any document, while
// the cluster uses all methods. Each operation must end, and only a view that retires a
// replica may delete its record.
func FuzzPeerResponse(f *testing.F) {
	startCluster := func(t testing.TB) (*coretest.Cluster, identity.GroupID) {
		cluster, groupID, members := startPartition(t, coretest.Config{Seed: 1, NodeCount: 2}, 2)
		require.NoError(t, members[0].Append(groupID, "value").Err)
		return cluster, groupID
	}
	requests := listSampleRequests()
	methodNames := slices.Sorted(maps.Keys(requests))
	for index, name := range methodNames {
		cluster, _ := startCluster(f)
		for nodeIndex, node := range cluster.Nodes {
			if response, err := callMethod(node, rawMethod{Name: name}, codec.Marshal(requests[name])); err == nil {
				f.Add(uint8(nodeIndex), uint8(index), response)
			}
		}
	}
	cluster, _ := startCluster(f)
	laterView, err := cluster.Submit(newTopicCreation())
	require.NoError(f, err)
	withoutNode, err := codec.Unmarshal[metadata.Delta](laterView.Encode())
	require.NoError(f, err)
	withoutNode.Nodes = withoutNode.Nodes[1:]
	for _, viewUpdate := range []fields{{1: []*metadata.Delta{nil}}, {2: laterView.Encode()}, {2: codec.Marshal(withoutNode)}} {
		f.Add(uint8(0), uint8(slices.Index(methodNames, "controller.read_view")), codec.Marshal(viewUpdate))
	}
	f.Fuzz(func(t *testing.T, nodeIndex, methodIndex uint8, response []byte) {
		if !isSendable(t, response) {
			return
		}
		cluster, groupID := startCluster(t)
		responder, caller := cluster.Nodes[nodeIndex%2], cluster.Nodes[1-nodeIndex%2]
		initialStatus, _ := caller.Host.GetStatus(groupID)
		method, loop := rawMethod{Name: methodNames[int(methodIndex)%len(methodNames)]}, responder.Loop
		method.Handle(responder.Transport, func(_ identity.NodeID, _ cbor.RawMessage, respond func(cbor.RawMessage, error)) {
			// The delay paces the callers of long polls.
			loop.PostAfter(50*time.Millisecond, func() { respond(response, nil) })
		})
		// Any result is valid. Await fails the test if there is none.
		_, _ = coretest.Await(caller, caller.Agent.SyncView)
		_, _ = coretest.Await(caller, caller.Agent.GetClusterStatus)
		_, _ = coretest.Await(caller, caller.Recovery.PlanTrust)
		_, _ = coretest.Await(caller, func(done func(verify.Report, error)) { caller.Verifier.Start(verify.Request{}, done) })
		_, _ = coretest.Await(caller, func(done func(*metadata.View, error)) { caller.Agent.Submit(newTopicCreation(), done) })
		cluster.Simulator.RunFor(time.Second)
		if !caller.Agent.GetView().IsReplicaRetired(initialStatus.ReplicaID) {
			require.Len(t, caller.ReadRecords(groupID), 1)
		}
		cluster.AddNode("host-3").Start()
		cluster.Simulator.RunFor(2 * time.Second)
	})
}

// FuzzHeartbeat checks that a group keeps committing after any heartbeat to its leader and to its follower.
func FuzzHeartbeat(f *testing.F) {
	f.Add(codec.Marshal(fields{1: 1, 2: true, 3: true, 4: []uint64{1, 2}, 5: true, 6: 2, 7: true}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		cluster, groupID, members := startPartition(t, coretest.Config{Seed: 1, NodeCount: 2}, 2)
		for index, node := range members {
			node.Host.HandleHeartbeat(members[1-index].Agent.GetNodeID(), payload)
		}
		cluster.Simulator.RunFor(2 * time.Second)
		require.NoError(t, cluster.WaitForLeader(groupID).Append(groupID, "value").Err)
	})
}

package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const remoteStoragePath = "/v1/remote-storage"

// RemoteStore is the response of PATCH /v1/remote-storage. Its URL is empty if the cluster has no store.
type RemoteStore struct {
	objectstore.Location
	// KeyPrefix follows the URL in the names of all objects that this cluster writes.
	KeyPrefix           string `json:"key_prefix"`
	DeletionDelayMillis int64  `json:"deletion_delay_ms"`
	IsDefault           bool   `json:"default_for_new_topics"`
}

// RemoteStoreChange is the body of PATCH /v1/remote-storage. A zero field keeps its value, except
// that a URL replaces the endpoint and the region too.
type RemoteStoreChange struct {
	objectstore.Location
	DeletionDelayMillis *int64 `json:"deletion_delay_ms,omitempty"`
	IsDefault           *bool  `json:"default_for_new_topics,omitempty"`
	// NewStoreID is remoteadmin.StoreChange.NewStoreID, as 32 hexadecimal digits. Client.SetRemoteStore sets it.
	NewStoreID string `json:"new_store_id,omitempty"`
}

// RemoteStorage is the response of GET /v1/remote-storage.
type RemoteStorage struct {
	RemoteStore
	// RemoteUsage is the sum over Nodes.
	RemoteUsage
	HasForeignOwner bool               `json:"foreign_owner"`
	Nodes           []RemoteNodeStatus `json:"nodes"`
	LostObjects     []LostObject       `json:"lost_objects"`
}

// RemoteUsage counts each partition with remote storage once, on its leader.
type RemoteUsage struct {
	PartitionCount int   `json:"partition_count"`
	LocalBytes     int64 `json:"local_bytes"`
	// DueBytes is the part of LocalBytes that exceeds the local retention.
	DueBytes    int64 `json:"due_bytes"`
	RemoteBytes int64 `json:"remote_bytes"`
	// InheritedBytes is the part of RemoteBytes that a fork reads from the objects of its original.
	InheritedBytes int64 `json:"inherited_bytes"`
}

// RemoteNodeStatus describes one node.
type RemoteNodeStatus struct {
	Name   string          `json:"name"`
	NodeID identity.NodeID `json:"node_id"`
	RemoteUsage
	// Problem is empty if the node has answered, and uploads, reads and deletes as it should.
	Problem string `json:"problem"`
}

// LostObject is the newest missing or damaged object of a partition. A trim before EndOffset accepts its loss.
type LostObject struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	EndOffset int64  `json:"end_offset"`
	Cause     string `json:"cause"`
}

// RemoteVerification is the response of POST /v1/remote-storage/verify.
type RemoteVerification struct {
	PartitionCount int          `json:"partition_count"`
	LostObjects    []LostObject `json:"lost_objects"`
}

// ClearedOwners is the response of POST /v1/remote-storage/clear-owners.
type ClearedOwners struct {
	ForeignOwnerCount int `json:"foreign_owner_count"`
}

// RemoteTopicSettings is a part of TopicSettings and of Topic, where it is absent without remote storage.
// A limit of 0 is unlimited.
type RemoteTopicSettings struct {
	HasRemoteStorage     *bool  `json:"remote_storage,omitempty"`
	IsUploadPaused       *bool  `json:"uploads_paused,omitempty"`
	LocalRetentionMillis *int64 `json:"local_retention_ms,omitempty"`
	LocalRetentionBytes  *int64 `json:"local_retention_bytes,omitempty"`
}

func (s *topicService) parseRemoteChange(ctx context.Context, settings RemoteTopicSettings) (metadata.RemoteChange, error) {
	var err error
	convertLimit := func(name string, limit *int64) *int64 {
		if limit == nil {
			return nil
		}
		if *limit < 0 {
			err = fmt.Errorf("%w: %s of %d is negative", metadata.ErrInvalidTopicSettings, name, *limit)
		}
		return new(cmp.Or(*limit, remote.Unlimited))
	}
	change := metadata.RemoteChange{
		IsEnabled: settings.HasRemoteStorage, IsUploadPaused: settings.IsUploadPaused,
		LocalRetentionMillis: convertLimit("local_retention_ms", settings.LocalRetentionMillis),
		LocalRetentionBytes:  convertLimit("local_retention_bytes", settings.LocalRetentionBytes),
	}
	if err != nil || change == (metadata.RemoteChange{}) {
		return change, err
	}
	view, err := s.syncView(ctx)
	if err != nil {
		return change, err
	}
	return change, view.CheckRemoteSupport(change)
}

func describeRemoteSettings(settings metadata.RemoteSettings) RemoteTopicSettings {
	if settings == (metadata.RemoteSettings{}) {
		return RemoteTopicSettings{}
	}
	return RemoteTopicSettings{
		HasRemoteStorage: &settings.IsEnabled, IsUploadPaused: &settings.IsUploadPaused,
		LocalRetentionMillis: new(max(settings.GetLocalRetentionMillis(), 0)), LocalRetentionBytes: new(max(settings.GetLocalRetentionBytes(), 0)),
	}
}

// GetRemoteStorage returns the store, and what each node knows about it.
func (c *Client) GetRemoteStorage(ctx context.Context) (status RemoteStorage, err error) {
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: remoteStoragePath}, &status)
	return status, err
}

// SetRemoteStore commits change.
func (c *Client) SetRemoteStore(ctx context.Context, change RemoteStoreChange) (store RemoteStore, err error) {
	change.NewStoreID = formatTopicID(newTopicID())
	err = c.Call(ctx, Request{Method: http.MethodPatch, Path: remoteStoragePath, Body: change}, &store)
	return store, err
}

// VerifyRemoteStorage compares the remote segments of all partitions with a listing of the store.
func (c *Client) VerifyRemoteStorage(ctx context.Context) (verification RemoteVerification, err error) {
	err = c.callSlowly(ctx, Request{Method: http.MethodPost, Path: remoteStoragePath + "/verify"}, &verification)
	return verification, err
}

// ClearRemoteOwners lets the cluster delete objects again after it has found a copy of itself.
func (c *Client) ClearRemoteOwners(ctx context.Context) (cleared ClearedOwners, err error) {
	err = c.Call(ctx, Request{Method: http.MethodPost, Path: remoteStoragePath + "/clear-owners"}, &cleared)
	return cleared, err
}

func (s *clusterService) getRemoteStorage(request *http.Request) (RemoteStorage, error) {
	return s.collectRemoteStorage(request.Context())
}

func (s *clusterService) collectRemoteStorage(ctx context.Context) (RemoteStorage, error) {
	status, err := sched.Await(ctx, s.Loop, s.Core.RemoteAdmin.GetStatus)
	if err != nil {
		return RemoteStorage{}, err
	}
	description := RemoteStorage{RemoteStore: describeRemoteStore(status.View), HasForeignOwner: status.HasForeignOwner, Nodes: []RemoteNodeStatus{}}
	var losses []remote.Loss
	for node := range status.View.Nodes() {
		reported, hasAnswered := status.Nodes[node.ID]
		if description.URL == "" {
			break
		} else if !hasAnswered {
			reported.Problem = "no answer"
		}
		described := RemoteNodeStatus{Name: node.Name, NodeID: node.ID, Problem: reported.Problem}
		described.addNode(reported)
		description.addNode(reported)
		description.Nodes, losses = append(description.Nodes, described), append(losses, reported.Losses...)
	}
	slices.SortStableFunc(description.Nodes, func(left, right RemoteNodeStatus) int { return cmp.Compare(left.Name, right.Name) })
	description.LostObjects = describeLosses(status.View, losses)
	return description, nil
}

func (u *RemoteUsage) addNode(node remoteadmin.NodeStatus) {
	u.PartitionCount += node.Usage.PartitionCount
	u.LocalBytes += node.Usage.LocalBytes
	u.DueBytes += node.Usage.DueBytes
	u.RemoteBytes += node.Usage.RemoteBytes
	u.InheritedBytes += node.InheritedBytes
}

// describeLosses keeps the newest loss of each partition.
func describeLosses(view *metadata.View, losses []remote.Loss) []LostObject {
	slices.SortFunc(losses, func(left, right remote.Loss) int {
		return cmp.Or(cmp.Compare(left.GroupID, right.GroupID), cmp.Compare(right.EndOffset, left.EndOffset))
	})
	objects := []LostObject{}
	for _, loss := range slices.CompactFunc(losses, func(left, right remote.Loss) bool { return left.GroupID == right.GroupID }) {
		if group, exists := view.GetGroup(loss.GroupID); exists {
			topic, _ := view.GetTopicByID(group.TopicID)
			objects = append(objects, LostObject{Topic: topic.Name, Partition: group.Partition, EndOffset: loss.EndOffset, Cause: loss.Cause})
		}
	}
	return objects
}

func describeRemoteStore(view *metadata.View) RemoteStore {
	store := view.Settings.RemoteStore
	return RemoteStore{
		Location: store.Location, KeyPrefix: view.ClusterID.String() + "/",
		DeletionDelayMillis: store.DeletionDelay.Milliseconds(), IsDefault: store.IsDefault,
	}
}

func (s *clusterService) setRemoteStore(request *http.Request) (RemoteStore, error) {
	body, err := decodeBody[RemoteStoreChange](request)
	if err != nil {
		return RemoteStore{}, err
	}
	change := remoteadmin.StoreChange{Location: body.Location, IsDefault: body.IsDefault}
	if body.NewStoreID != "" {
		if change.NewStoreID, err = parseTopicID(body.NewStoreID); err != nil {
			return RemoteStore{}, fmt.Errorf("%w: new_store_id is not 32 hexadecimal digits", errcode.ErrInvalidArgument)
		}
	}
	if millis := body.DeletionDelayMillis; millis != nil {
		if *millis < 0 || *millis > maxRetentionMillis {
			return RemoteStore{}, fmt.Errorf("%w: deletion_delay_ms of %d is out of range", errcode.ErrInvalidArgument, *millis)
		}
		change.DeletionDelay = new(time.Duration(*millis) * time.Millisecond)
	}
	view, err := commitChange(s.backend, request, func(isAbandoned func() bool, done func(*metadata.View, error)) {
		change.IsAbandoned = isAbandoned
		s.Core.RemoteAdmin.SetStore(change, done)
	})
	if err != nil {
		return RemoteStore{}, err
	}
	store := describeRemoteStore(view)
	s.getRequestLogger(request).Info("changed remote storage", "store", store)
	return store, nil
}

func (s *clusterService) verifyRemoteStorage(request *http.Request) (RemoteVerification, error) {
	comparison, err := sched.Await(request.Context(), s.Loop, s.Core.RemoteAdmin.CompareListings)
	if err != nil {
		return RemoteVerification{}, err
	}
	return RemoteVerification{PartitionCount: comparison.PartitionCount, LostObjects: describeLosses(comparison.View, comparison.Losses)}, nil
}

func (s *clusterService) clearRemoteOwners(request *http.Request) (ClearedOwners, error) {
	count, err := commitChange(s.backend, request, func(_ func() bool, done func(int, error)) { s.Core.RemoteAdmin.ClearOwners(done) })
	return ClearedOwners{ForeignOwnerCount: count}, err
}

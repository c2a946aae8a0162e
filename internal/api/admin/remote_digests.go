package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/remote"
)

const (
	// maxDigestRequestCount bounds the requests of one VerifyDigests, and digestRangeCount those for one partition.
	maxDigestRequestCount = 16
	digestRangeCount      = 4
)

// DigestRequest is the body of POST /v1/topics/{name}/verify-objects. It selects the
// objects of a partition that end after AfterOffset and by EndOffset, unless that is 0.
type DigestRequest struct {
	Partition   *int32 `json:"partition"`
	AfterOffset int64  `json:"after_offset,omitempty"`
	EndOffset   int64  `json:"end_offset,omitempty"`
}

// DigestVerification describes objects that were read whole.
type DigestVerification struct {
	ObjectCount int          `json:"object_count"`
	SizeBytes   int64        `json:"size_bytes"`
	LostObjects []LostObject `json:"lost_objects"`
	// Next is the request for the remaining objects, or nil.
	Next *DigestRequest `json:"next,omitempty"`
}

func (s *topicService) verifyDigests(request *http.Request) (DigestVerification, error) {
	body, err := decodeBody[DigestRequest](request)
	if err != nil {
		return DigestVerification{}, err
	}
	view, topic, err := s.selectTopic(request)
	if err != nil {
		return DigestVerification{}, err
	}
	if !topic.Settings.Remote.IsEnabled || body.Partition == nil || min(body.AfterOffset, body.EndOffset) < 0 {
		return DigestVerification{}, fmt.Errorf("%w: expected a topic with remote storage, a partition, and no negative offset", errcode.ErrInvalidArgument)
	}
	group, err := selectPartition(view, topic, body.Partition)
	if err != nil {
		return DigestVerification{}, err
	}
	check, err := sched.Await(request.Context(), s.Loop, func(done func(remote.DigestCheck, error)) {
		s.Core.RemoteAdmin.CheckDigests(group.ID, remote.DigestRange{AfterOffset: body.AfterOffset, EndOffset: cmp.Or(body.EndOffset, math.MaxInt64)}, done)
	})
	verification := DigestVerification{ObjectCount: check.ObjectCount, SizeBytes: check.SizeBytes, LostObjects: describeLosses(view, check.Losses)}
	if remaining := check.Remaining; remaining.AfterOffset < remaining.EndOffset {
		verification.Next = &DigestRequest{Partition: body.Partition, AfterOffset: remaining.AfterOffset, EndOffset: remaining.EndOffset}
	}
	return verification, err
}

// callSlowly is Call for a request that may take as long as the server allows.
func (c *Client) callSlowly(ctx context.Context, request Request, response any) error {
	return c.retry(ctx, func() error {
		return c.useNode(ctx, 0, func(_ context.Context, address string) error {
			attemptCtx, cancel := context.WithTimeout(ctx, maxResponseTimeout)
			defer cancel()
			return c.CallNode(attemptCtx, address, request, response)
		})
	})
}

// VerifyDigests has the leaders read every object of topics, which have remote storage. The result has
// the newest lost object of each partition.
func (c *Client) VerifyDigests(ctx context.Context, topics []Topic) (DigestVerification, error) {
	run := digestRun{client: c, requestSlots: semaphore.NewWeighted(maxDigestRequestCount), total: DigestVerification{LostObjects: []LostObject{}}}
	partitions, ctx := errgroup.WithContext(ctx)
	partitions.SetLimit(maxDigestRequestCount)
	for _, topic := range topics {
		for index := range int32(topic.PartitionCount) {
			partitions.Go(func() error { return run.verifyPartition(ctx, topic, index) })
		}
	}
	err, lost := partitions.Wait(), run.total.LostObjects
	comparePartitions := func(left, right LostObject) int {
		return cmp.Or(cmp.Compare(left.Topic, right.Topic), cmp.Compare(left.Partition, right.Partition))
	}
	slices.SortFunc(lost, func(left, right LostObject) int {
		return cmp.Or(comparePartitions(left, right), cmp.Compare(right.EndOffset, left.EndOffset))
	})
	run.total.LostObjects = slices.CompactFunc(lost, func(left, right LostObject) bool { return comparePartitions(left, right) == 0 })
	return run.total, err
}

type digestRun struct {
	client       *Client
	requestSlots *semaphore.Weighted
	mutex        sync.Mutex
	total        DigestVerification
}

// verifyPartition divides what the first request leaves, so that a large partition is read in parallel.
func (r *digestRun) verifyPartition(ctx context.Context, topic Topic, index int32) error {
	remaining, err := r.sendRequest(ctx, topic, DigestRequest{Partition: &index})
	if remaining == nil {
		return err
	}
	ranges, ctx := errgroup.WithContext(ctx)
	rangeLength := (remaining.EndOffset-remaining.AfterOffset)/digestRangeCount + 1
	for offset := remaining.AfterOffset; offset < remaining.EndOffset; offset += rangeLength {
		next := &DigestRequest{Partition: &index, AfterOffset: offset, EndOffset: min(offset+rangeLength, remaining.EndOffset)}
		ranges.Go(func() (err error) {
			for next != nil {
				next, err = r.sendRequest(ctx, topic, *next)
			}
			return err
		})
	}
	return ranges.Wait()
}

// sendRequest returns the next request, which is nil after an error.
func (r *digestRun) sendRequest(ctx context.Context, topic Topic, body DigestRequest) (*DigestRequest, error) {
	if err := r.requestSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.requestSlots.Release(1)
	var part DigestVerification
	request := Request{Method: http.MethodPost, Path: formatTopicPath(topic.Name) + "/verify-objects", Body: body}
	if err := r.client.callSlowly(ctx, request, &part); err != nil {
		return nil, fmt.Errorf("verify the objects of %s/%d: %w", topic.Name, *body.Partition, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.total.ObjectCount += part.ObjectCount
	r.total.SizeBytes += part.SizeBytes
	r.total.LostObjects = append(r.total.LostObjects, part.LostObjects...)
	if report := r.client.config.OnProgress; report != nil {
		report(Progress{Summary: fmt.Sprintf("read %d objects of %d MB", r.total.ObjectCount, r.total.SizeBytes/1e6)})
	}
	return part.Next, nil
}

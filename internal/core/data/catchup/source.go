package catchup

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// source is one round's use of one replica. Its failure ends the round.
type source struct {
	transfer *Transfer
	client   *client
	member   identity.Member
	// isReserve marks the leader beside a follower. It serves only while that is loaded.
	isReserve bool
	// fileSizes is what the source's own manifest lists, by name. It is nil until that arrives.
	fileSizes map[string]int64

	requestIDs   []uint64  // unanswered
	waitingSince time.Time // the last response, or the request that followed it
	timeoutCheck *sched.Trigger
}

func openSource(t *Transfer, member identity.Member) (*source, error) {
	sourceClient, err := t.service.ensureClient(member.NodeID)
	if err != nil {
		return nil, err
	}
	s := &source{transfer: t, client: sourceClient, member: member}
	s.timeoutCheck = sched.NewTrigger(t.service.config.Loop, s.checkTimeout)
	sourceClient.sources = append(sourceClient.sources, s)
	return s, nil
}

func (s *source) hasRange(byteRange fileRange) bool {
	return byteRange.Offset+byteRange.SizeBytes <= s.fileSizes[byteRange.Name]
}

// requestManifest calls done unless the source fails.
func (s *source) requestManifest(done func(manifest)) {
	s.sendRequest(sourceRequest{}, func(result response, _ []byte) {
		var received manifest
		if result.err == nil {
			received, result.err = decodeManifest(result.body)
		}
		if result.err != nil {
			s.reportFailure(result.err)
			return
		}
		s.client.loadBytes, s.client.loadCheckedAt = received.LoadBytes, s.transfer.getTime()
		s.fileSizes = make(map[string]int64, len(received.Files))
		for _, file := range received.Files {
			s.fileSizes[file.Name] = max(file.SizeBytes, s.fileSizes[file.Name])
		}
		done(received)
	})
}

// refreshLoad queries the load of the source's node if that is older than loadRefreshInterval.
func (s *source) refreshLoad() {
	now := s.transfer.getTime()
	if s.fileSizes == nil || now.Sub(s.client.loadCheckedAt) < loadRefreshInterval {
		return
	}
	s.client.loadCheckedAt = now
	s.sendRequest(sourceRequest{IsLoadQuery: true}, func(result response, _ []byte) {
		if received, err := decodeManifest(result.body); err == nil {
			s.client.loadBytes = received.LoadBytes
		}
	})
}

func (s *source) sendRequest(request sourceRequest, done func(result response, frame []byte)) {
	if len(s.requestIDs) == 0 {
		s.waitingSince = s.transfer.getTime()
		s.timeoutCheck.ScheduleAfter(s.transfer.responseTimeout)
	}
	request.GroupID, request.ReplicaID = s.transfer.request.GroupID, s.member.ReplicaID
	requestID := s.client.sendRequest(request, func(result response, frame []byte) {
		s.requestIDs, s.waitingSince = deleteElement(s.requestIDs, result.requestID), s.transfer.getTime()
		done(result, frame)
	})
	s.requestIDs = append(s.requestIDs, requestID)
}

func (s *source) checkTimeout() {
	t := s.transfer
	if len(s.requestIDs) == 0 {
		return
	}
	waitTime := t.getTime().Sub(s.waitingSince)
	if waitTime < t.responseTimeout {
		s.timeoutCheck.ScheduleAfter(t.responseTimeout - waitTime)
		return
	}
	t.service.silence.recordTimeout(s.member.NodeID, t.getTime())
	t.responseTimeout = min(2*t.responseTimeout, maxResponseTimeout)
	s.reportFailure(fmt.Errorf("no response for %s: %w", waitTime, errcode.ErrUnavailable))
	s.client.closeIfIdle() // a stream may be broken, so a retry must not reuse it
}

func (s *source) reportFailure(err error) { s.transfer.handleSourceFailure(s.member, err) }

// close makes the client ignore the outstanding responses.
func (s *source) close() {
	s.timeoutCheck.Stop()
	for _, requestID := range s.requestIDs {
		s.transfer.service.window.recordCancellation(s.client.pending[requestID])
		s.client.removeRequest(requestID)
	}
	s.client.sources = deleteElement(s.client.sources, s)
	s.client.idleCheck.ScheduleAfter(clientIdleTimeout)
}

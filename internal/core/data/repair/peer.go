package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// maxPendingReads bounds the chunks that a node holds for its peers, each of which asks for one at a time.
	maxPendingReads = 16
	// A repair leaves a source that is silent for its timeout. The timeout doubles
	// with each failed attempt, so the repair also finishes when all sources are slow.
	minFetchTimeout = 2 * time.Second
	maxFetchTimeout = 30 * time.Second
)

var (
	readMethod = transport.Method[chunkRequest, []byte]{Name: "repair.read"}

	errNoSource = errors.New("no other replica is reachable")
)

type chunkRequest struct {
	GroupID   identity.GroupID   `cbor:"1,keyasint"`
	ReplicaID identity.ReplicaID `cbor:"2,keyasint"` // of the source
	FileName  string             `cbor:"3,keyasint"`
	Offset    int64              `cbor:"4,keyasint"`
	SizeBytes int64              `cbor:"5,keyasint"`
	// IsUnverified asks for the bytes even if they are damaged. A release that ignores it answers only if they are not.
	IsUnverified bool `cbor:"6,keyasint,omitempty"`
}

func (s *Service) serveChunk(from identity.NodeID, request chunkRequest, respond func([]byte, error)) {
	machine, err := s.config.Host.GetMachine(request.GroupID, request.ReplicaID)
	switch {
	case from == 0 || request.SizeBytes <= 0 || request.SizeBytes > maxChunkBytes:
		respond(nil, fmt.Errorf("read %d bytes for node %d: %w", request.SizeBytes, from, errcode.ErrInvalidArgument))
	case err != nil:
		respond(nil, err)
	case s.pendingReadCount == maxPendingReads:
		respond(nil, fmt.Errorf("%d reads are pending: %w", maxPendingReads, errcode.ErrUnavailable))
	default:
		s.pendingReadCount++
		data := make([]byte, request.SizeBytes)
		read := machine.ReadFile
		if editor, isEditor := machine.(statemachine.FileEditor); isEditor && request.IsUnverified {
			read = editor.ReadUnverifiedFile
		}
		s.runOnDisk(func() error { return read(request.FileName, request.Offset, data) }, func(err error) {
			s.pendingReadCount--
			respond(data, err)
		})
	}
}

// listSources returns the reachable other members of a group, from preferred on.
func (s *Service) listSources(status replica.Status, preferred identity.Member) []identity.Member {
	sources := slices.DeleteFunc(status.Configuration.ListMembers(), func(member identity.Member) bool {
		return member.ReplicaID == status.ReplicaID || s.config.Transport.GetBootID(member.NodeID) == 0
	})
	index := max(slices.Index(sources, preferred), 0)
	return slices.Concat(sources[index:], sources[:index])
}

// fetchChunk asks one source after another. If all fail, done receives the last error.
func (s *Service) fetchChunk(
	request chunkRequest, sources []identity.Member, timeout time.Duration, done func([]byte, identity.Member, error),
) {
	if len(sources) == 0 {
		done(nil, identity.Member{}, errNoSource)
		return
	}
	source := sources[0]
	request.ReplicaID = source.ReplicaID
	readMethod.Call(s.config.Transport, source.NodeID, request, timeout, func(data []byte, err error) {
		if err == nil && int64(len(data)) != request.SizeBytes {
			err = fmt.Errorf("expected %d bytes, actual %d: %w", request.SizeBytes, len(data), codec.ErrMalformed)
		}
		switch {
		case s.isClosed:
		case err == nil:
			done(data, source, nil)
		case len(sources) > 1:
			s.fetchChunk(request, sources[1:], timeout, done)
		default:
			done(nil, source, fmt.Errorf("fetch from node %d: %w", source.NodeID, err))
		}
	})
}

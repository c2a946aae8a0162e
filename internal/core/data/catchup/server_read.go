package catchup

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// serveManifest captures the snapshot only now, when it can be sent at once. The
// replica's durable checkpoint would not do: under load it is always older than
// the leader's log. The snapshot need not be durable here, because it is committed.
func (s *session) serveManifest(request sourceRequest) {
	loadBytes := s.server.config.Replicas.GetLoadBytes()
	if request.IsLoadQuery {
		s.sendResponse(response{requestID: request.ID, body: codec.Marshal(manifest{LoadBytes: loadBytes})})
		return
	}
	capture, err := s.server.config.Replicas.CaptureSnapshot(request.GroupID, request.ReplicaID)
	if err != nil {
		s.sendResponse(response{requestID: request.ID, err: err})
		return
	}
	s.respondFromDisk(request, func() ([]byte, error) {
		return codec.Marshal(manifest{capture.Checkpoint, capture.Snapshot.Files(), capture.Snapshot.State(), loadBytes, capture.AppendBytesPerSecond}), nil
	})
}

func (s *session) serveRange(request sourceRequest) {
	owner := s.server
	machine, err := owner.config.Replicas.GetMachine(request.GroupID, request.ReplicaID)
	if err == nil {
		err = request.Range.validate()
	}
	if err != nil {
		s.sendResponse(response{requestID: request.ID, err: err})
		return
	}
	if request.IsOverdue {
		owner.config.Disk.Expedite()
	}
	buffer := owner.spareBuffers.takeBuffer(request.Range.SizeBytes)
	s.respondFromDisk(request, func() ([]byte, error) {
		if buffer == nil {
			buffer = make([]byte, request.Range.SizeBytes)
		}
		return buffer, readRange(machine, request, buffer)
	})
}

func (s *session) respondFromDisk(request sourceRequest, readBody func() ([]byte, error)) {
	var body []byte
	s.server.readers.Run(func() (err error) {
		body, err = readBody()
		return err
	}, func(err error) {
		result := response{requestID: request.ID, err: err}
		if err == nil {
			result.body = body
		}
		if err == nil && request.Range != nil {
			result.delaysAppends = s.server.config.observeChunk(!request.IsReserved)
			s.server.stats.SentBytes += uint64(len(body))
		}
		s.sendResponse(result)
		s.server.serveRequests()
	})
}

// readRange blocks. The machine verifies its checksums, so damage stays local, and
// reports it for repair.
func readRange(machine statemachine.Machine, request sourceRequest, buffer []byte) error {
	err := machine.ReadFile(request.Range.Name, request.Range.Offset, buffer)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errMissingFile, err)
	}
	return err
}

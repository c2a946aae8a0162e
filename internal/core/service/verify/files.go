package verify

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// A request is small, so that it delays other groups and Service.Close only briefly.
	maxRequestBytes      = 8 << 20
	maxRequestRangeCount = 64
	readBufferBytes      = 1 << 20
)

// fileCursor divides a list of files into requests.
type fileCursor struct {
	files    []statemachine.File
	position int64 // in files[0]
}

// takeRanges returns the ranges of the next request, or none at the end.
func (c *fileCursor) takeRanges() []fileRange {
	var ranges []fileRange
	for remainingBytes := int64(maxRequestBytes); remainingBytes > 0 && len(ranges) < maxRequestRangeCount && len(c.files) > 0; {
		file := c.files[0]
		end := min(file.SizeBytes, c.position+remainingBytes)
		ranges = append(ranges, fileRange{Name: file.Name, Start: c.position, End: end})
		remainingBytes -= end - c.position
		if c.position = end; end == file.SizeBytes {
			c.files, c.position = c.files[1:], 0
		}
	}
	return ranges
}

func (s *Service) handleDigestFiles(_ identity.NodeID, request filesRequest, respond func([]rangeDigest, error)) {
	machine, err := s.config.Host.GetMachine(request.GroupID, request.ReplicaID)
	if err != nil {
		respond(nil, err)
		return
	}
	runInBackground(s, func() ([]rangeDigest, error) { return digestRanges(machine, request.Ranges) }, respond)
}

func digestRanges(machine statemachine.Machine, ranges []fileRange) ([]rangeDigest, error) {
	var longestRangeBytes int64
	for _, requested := range ranges {
		longestRangeBytes = max(longestRangeBytes, requested.End-requested.Start)
	}
	buffer := make([]byte, min(longestRangeBytes, readBufferBytes))
	digests := make([]rangeDigest, len(ranges))
	for index, requested := range ranges {
		digest, err := digestRange(machine, requested, buffer)
		switch {
		case err == nil:
			editor, isEditor := machine.(statemachine.FileEditor)
			digests[index] = rangeDigest{Digest: digest, IsObsolete: isEditor && editor.HasOmittedBytes(requested.Name, requested.Start)}
		case errors.Is(err, codec.ErrCorruption):
			return nil, fmt.Errorf("%w: %w", errDamaged, err)
		case errors.Is(err, fs.ErrNotExist):
			digests[index].IsObsolete = true
		default:
			return nil, err
		}
	}
	return digests, nil
}

func digestRange(machine statemachine.Machine, requested fileRange, buffer []byte) (uint64, error) {
	hash := xxhash.New()
	for position := requested.Start; position < requested.End; position += int64(len(buffer)) {
		chunk := buffer[:min(int64(len(buffer)), requested.End-position)]
		if err := machine.ReadFile(requested.Name, position, chunk); err != nil {
			return 0, err
		}
		_, _ = hash.Write(chunk) // never fails
	}
	return hash.Sum64(), nil
}

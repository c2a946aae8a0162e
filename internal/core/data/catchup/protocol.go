package catchup

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	maxChunkBytes   = 1 << 20
	maxRequestBytes = 1 << 10
	// responseTrailerBytes covers the request ID and two flags.
	responseTrailerBytes = 10
)

// errMissingFile marks a read of a file that the source does not have, usually
// because retention deleted it.
var errMissingFile = errcode.NewRetryable("missing_file", "source does not have the file")

// sourceRequest is one frame from a receiver to a source.
type sourceRequest struct {
	ID        uint64             `cbor:"1,keyasint"`
	GroupID   identity.GroupID   `cbor:"2,keyasint"`
	ReplicaID identity.ReplicaID `cbor:"3,keyasint"` // of the source
	// Range selects the bytes to read. Without it, the response is a manifest.
	Range *fileRange `cbor:"4,keyasint,omitempty"`
	// IsReserved says that the receiver is within its reserved rate, so it cannot yield any further.
	IsReserved bool `cbor:"5,keyasint,omitempty"`
	// IsLoadQuery lets the source omit all of the manifest but LoadBytes.
	IsLoadQuery bool `cbor:"6,keyasint,omitempty"`
	// IsOverdue says that the receiver is about to miss its guaranteed rate.
	IsOverdue bool `cbor:"7,keyasint,omitempty"`
}

type fileRange struct {
	Name      string `cbor:"1,keyasint"`
	Offset    int64  `cbor:"2,keyasint"`
	SizeBytes int64  `cbor:"3,keyasint"`
}

// manifest describes a snapshot that a source has just captured.
type manifest struct {
	Checkpoint   raft.Checkpoint     `cbor:"1,keyasint"`
	Files        []statemachine.File `cbor:"2,keyasint"`
	MachineState []byte              `cbor:"3,keyasint"`
	// LoadBytes is the source's Replicas.GetLoadBytes.
	LoadBytes int64 `cbor:"4,keyasint,omitempty"`
	// AppendBytesPerSecond is that of the Capture.
	AppendBytesPerSecond int64 `cbor:"5,keyasint,omitempty"`
}

// response is one frame from a source to a receiver. Responses may be out of order.
type response struct {
	requestID uint64
	body      []byte
	err       error // of the source
	// delaysAppends says that copies slow down the clients of the source.
	delaysAppends bool
}

// encodeResponse returns the parts of a frame. The body comes first, where it has the
// alignment of the receiver's buffer, which a direct write needs. The trailer has a fixed
// size, so the frames of all full chunks fit each other's buffers.
func encodeResponse(r response) (body, trailer []byte) {
	trailer = codec.AppendBool(binary.LittleEndian.AppendUint64(nil, r.requestID), r.err != nil)
	trailer = codec.AppendBool(trailer, r.delaysAppends)
	if r.err != nil {
		return codec.Marshal(errcode.From(r.err)), trailer
	}
	return r.body, trailer
}

// decodeResponse returns a response whose body aliases frame.
func decodeResponse(frame []byte) (response, error) {
	reader := codec.NewReader(frame)
	body := reader.ReadFixed(max(len(frame)-responseTrailerBytes, 0))
	requestID, isError, delaysAppends := reader.ReadUint64(), reader.ReadBool(), reader.ReadBool()
	if !isError {
		return response{requestID: requestID, body: body, delaysAppends: delaysAppends}, reader.Err()
	}
	sourceError, err := codec.Unmarshal[errcode.Error](body)
	return response{requestID: requestID, err: &sourceError}, err
}

func decodeManifest(body []byte) (manifest, error) {
	decoded, err := codec.Unmarshal[manifest](body)
	if err != nil {
		return manifest{}, err
	}
	for _, file := range decoded.Files {
		if !isMachineFileName(file.Name) {
			return manifest{}, fmt.Errorf("manifest lists invalid file name %q: %w", file.Name, codec.ErrMalformed)
		}
	}
	return decoded, nil
}

func (r *fileRange) validate() error {
	if !isMachineFileName(r.Name) || r.Offset < 0 || r.SizeBytes <= 0 || r.SizeBytes > maxChunkBytes {
		return fmt.Errorf("read %d bytes of %q at byte offset %d: %w", r.SizeBytes, r.Name, r.Offset, errcode.ErrInvalidArgument)
	}
	return nil
}

// isMachineFileName keeps a name from a peer inside the replica's directory.
func isMachineFileName(name string) bool {
	return filepath.IsLocal(name) && filepath.Base(name) == name && name != "." && !strings.HasPrefix(name, cursorFileName)
}

package partition

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// A command is its kind (1 byte), the cluster time in Unix milliseconds (8 bytes,
// little-endian; that of the zero time.Time if unknown) and a body. The kinds are stored.
type commandKind uint8

const (
	commandAppend   commandKind = 1 // the body is a record batch
	commandMaintain commandKind = 2 // the body is a maintenance document
	commandTrim     commandKind = 3 // the body is an offset (8 bytes, little-endian)
	// commandAppendIdempotent needs cluster version 2. The body is a ProducerOrigin, as flags
	// (1 byte) and a generation (4 bytes, little-endian), and a record batch.
	commandAppendIdempotent commandKind = 4
	// commandAppendWithDigest needs cluster version 3. It has a recordbatch.Digest (4 bytes,
	// little-endian) between the origin and the batch.
	commandAppendWithDigest commandKind = 5
	// commandAppendInOrder replaces commandAppendWithDigest, whose format it has. A gap in its
	// sequences needs producerTable.confirmGap.
	commandAppendInOrder commandKind = 6
	// commandCommitUploads needs version.RemoteStorage. The body is a list of uploadRecord.
	commandCommitUploads commandKind = 10
	// These need it too. The body of the first is an uploadRecord, and that of the second an index object.
	commandCommitSummary commandKind = 11
	commandExpandSummary commandKind = 12
	// These need version.Compaction; see EncodeRewriteChunk, EncodeAbandonRewrite and EncodeFinishPass.
	commandRewrite        commandKind = 20
	commandAbandonRewrite commandKind = 21
	commandFinishPass     commandKind = 22
	// These need version.Transactions; see EncodeBegin, EncodeTransactionalAppend and EncodeMarker.
	commandBegin               commandKind = 30
	commandAppendTransactional commandKind = 31
	commandEnd                 commandKind = 32
	// commandDemoteProducers needs version.IdleProducers. The body is a demotion.
	commandDemoteProducers commandKind = 50

	producerOriginBytes = 5
	digestBytes         = 4
	commandHeaderBytes  = 9
	trimBodyBytes       = 8
)

// The flags of a ProducerOrigin.
const (
	predatesTopicFlag   = 1
	awaitsLateRetryFlag = 2
)

// TrimToEnd makes a trim delete every record that was committed before it. Kafka
// uses the same value.
const TrimToEnd = -1

// EncodeAppend returns the command that appends batch, which must have passed
// recordbatch.Validate. now may be zero from cluster version 2 on. It is safe for concurrent use.
//
// The command's Result.Value is the base offset, for a duplicate the original one.
// Result.Err wraps ErrOutOfOrderSequence, ErrStaleProducerEpoch or ErrSealed.
func EncodeAppend(batch []byte, now time.Time) []byte {
	return encodeCommand(commandAppend, now, batch)
}

// EncodeIdempotentAppend replaces EncodeAppend for an idempotent batch from cluster version 2 on.
// Result.Err may also wrap ErrUnconfirmedSequence.
func EncodeIdempotentAppend(batch []byte, origin ProducerOrigin, now time.Time) []byte {
	return encodeCommand(commandAppendIdempotent, now, origin.appendTo(make([]byte, 0, producerOriginBytes)), batch)
}

// EncodeAppendWithDigest replaces EncodeIdempotentAppend from cluster version 3 on. digest is that
// of batch. Result.Err may also wrap ErrSequenceConflict or ErrDuplicateSequence.
func EncodeAppendWithDigest(batch []byte, origin ProducerOrigin, digest recordbatch.Digest, now time.Time) []byte {
	prefix := origin.appendTo(make([]byte, 0, producerOriginBytes+digestBytes))
	return encodeCommand(commandAppendInOrder, now, binary.LittleEndian.AppendUint32(prefix, uint32(digest)), batch)
}

func (o ProducerOrigin) appendTo(buffer []byte) []byte {
	var flags byte
	if o.PredatesTopic {
		flags |= predatesTopicFlag
	}
	if o.AwaitsLateRetry {
		flags |= awaitsLateRetryFlag
	}
	return binary.LittleEndian.AppendUint32(append(buffer, flags), uint32(o.Generation))
}

// EncodeTrim returns the command that deletes the records before offset, which may be
// inside a batch or be TrimToEnd. It is safe for concurrent use.
//
// The command's Result.Value is the resulting start offset, which never decreases.
// Result.Err wraps ErrOffsetOutOfRange or ErrSealed.
func EncodeTrim(offset int64, now time.Time) []byte {
	return encodeCommand(commandTrim, now, binary.LittleEndian.AppendUint64(nil, uint64(offset)))
}

// SetCommandTime replaces the time of an encoded command that has not been proposed.
func SetCommandTime(command []byte, now time.Time) {
	binary.LittleEndian.PutUint64(command[1:], uint64(now.UnixMilli()))
}

func encodeCommand(kind commandKind, now time.Time, bodyParts ...[]byte) []byte {
	header := [commandHeaderBytes]byte{byte(kind)}
	SetCommandTime(header[:], now)
	parts := append(make([][]byte, 0, 3), header[:])    // on the stack
	return bytes.Join(append(parts, bodyParts...), nil) // Join does not zero the result first
}

func readOrigin(reader *codec.Reader) ProducerOrigin {
	flags := reader.ReadUint8()
	return ProducerOrigin{
		PredatesTopic: flags&predatesTopicFlag != 0, AwaitsLateRetry: flags&awaitsLateRetryFlag != 0, Generation: raft.Generation(reader.ReadUint32()),
	}
}

package partition

import (
	"bytes"
	"encoding/binary"
	"time"
)

// A command is its kind (1 byte), the proposer's time in Unix milliseconds (8 bytes,
// little-endian) and a body. The kinds are stored.
type commandKind uint8

const (
	commandAppend   commandKind = 1 // the body is a record batch
	commandMaintain commandKind = 2 // the body is a maintenance document

	commandHeaderBytes = 9
)

// EncodeAppend returns the command that appends batch, which must have passed
// recordbatch.Validate. It is safe for concurrent use.
//
// The command's Result.Value is the base offset, for a duplicate the original one.
// Result.Err wraps ErrOutOfOrderSequence, ErrStaleProducerEpoch or ErrSealed.
func EncodeAppend(batch []byte, now time.Time) []byte {
	return encodeCommand(commandAppend, now, batch)
}

func encodeCommand(kind commandKind, now time.Time, body []byte) []byte {
	header := [commandHeaderBytes]byte{byte(kind)}
	binary.LittleEndian.PutUint64(header[1:], uint64(now.UnixMilli()))
	return bytes.Join([][]byte{header[:], body}, nil) // Join does not zero the result first
}

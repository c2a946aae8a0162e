package raft

import (
	"encoding/binary"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// Bits of the flags byte of a message.
const (
	flagIsRecovering = 1 << iota
	flagIsRejected
	flagEndsRecovery
	flagIsUrgent
	flagHasShutdownRecord
	flagIsDeferrable
)

// Bits of the flags byte of a write.
const (
	flagHasHardState = 1 << iota
	flagHasCheckpoint
	flagDiscardsLog
)

// AppendMessage encodes message, except for the NodeIDs of From and To. It shares
// the data of large entries with gather.
func AppendMessage(gather *codec.Gather, message *Message) {
	hasShutdownRecord := message.ShutdownPosition != Position{}
	flags := encodeFlag(message.IsRecovering, flagIsRecovering) | encodeFlag(message.IsRejected, flagIsRejected) |
		encodeFlag(message.EndsRecovery, flagEndsRecovery) | encodeFlag(message.IsUrgent, flagIsUrgent) |
		encodeFlag(hasShutdownRecord, flagHasShutdownRecord) | encodeFlag(message.IsDeferrable, flagIsDeferrable)
	buffer := gather.Tail
	buffer = append(buffer, byte(message.Kind), flags)
	buffer = codec.AppendUvarint(buffer, message.GroupID)
	buffer = codec.AppendUvarint(buffer, message.From.ReplicaID)
	buffer = codec.AppendUvarint(buffer, message.To.ReplicaID)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(message.FromBootID))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(message.ToBootID))
	buffer = codec.AppendUvarint(buffer, message.SessionID)
	buffer = codec.AppendUvarint(buffer, message.Term)
	buffer = appendPosition(buffer, message.Position)
	if hasShutdownRecord {
		buffer = appendPosition(buffer, message.ShutdownPosition)
	}
	buffer = codec.AppendUvarint(buffer, message.CommitIndex)
	buffer = codec.AppendUvarint(buffer, message.ReadRound)
	buffer = codec.AppendUvarint(buffer, message.Digest)
	buffer = codec.AppendUvarint(buffer, message.RewindCount)
	buffer = codec.AppendUvarint(buffer, message.AcceptedIndex)
	buffer = codec.AppendUvarint(buffer, message.MatchIndex)
	buffer = codec.AppendUvarint(buffer, uint64(len(message.Sources)))
	for _, source := range message.Sources {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, source.ReplicaID), source.NodeID)
	}
	gather.Tail = buffer
	appendEntries(gather, message.Entries)
}

// ReadMessage decodes what AppendMessage wrote and leaves any error in reader. It
// reuses the slices of message. The data of the entries aliases the input. The
// caller sets the NodeIDs of From and To, and Step validates the values.
func ReadMessage(reader *codec.Reader, message *Message) {
	message.Kind = MessageKind(reader.ReadUint8())
	flags := reader.ReadUint8()
	message.IsRecovering, message.IsRejected = flags&flagIsRecovering != 0, flags&flagIsRejected != 0
	message.EndsRecovery, message.IsUrgent = flags&flagEndsRecovery != 0, flags&flagIsUrgent != 0
	message.IsDeferrable = flags&flagIsDeferrable != 0
	message.GroupID = identity.GroupID(reader.ReadUvarint())
	message.From = identity.Member{ReplicaID: identity.ReplicaID(reader.ReadUvarint())}
	message.To = identity.Member{ReplicaID: identity.ReplicaID(reader.ReadUvarint())}
	message.FromBootID = identity.BootID(reader.ReadUint64())
	message.ToBootID = identity.BootID(reader.ReadUint64())
	message.SessionID = identity.SessionID(reader.ReadUvarint())
	message.Term = Term(reader.ReadUvarint())
	message.Position, message.ShutdownPosition = readPosition(reader), Position{}
	if flags&flagHasShutdownRecord != 0 {
		message.ShutdownPosition = readPosition(reader)
	}
	message.CommitIndex = Index(reader.ReadUvarint())
	message.ReadRound = reader.ReadUvarint()
	message.Digest = reader.ReadUvarint()
	message.RewindCount = reader.ReadUvarint()
	message.AcceptedIndex = Index(reader.ReadUvarint())
	message.MatchIndex = Index(reader.ReadUvarint())
	message.Sources = message.Sources[:0]
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		message.Sources = append(message.Sources, identity.Member{
			ReplicaID: identity.ReplicaID(reader.ReadUvarint()),
			NodeID:    identity.NodeID(reader.ReadUvarint()),
		})
	}
	message.Entries = readEntries(reader, message.Entries[:0], message.Position.Index+1)
}

// AppendWrite encodes write, except for its Sequence. It shares the data of large
// entries with gather.
func AppendWrite(gather *codec.Gather, write *Write) {
	flags := encodeFlag(write.HasHardState, flagHasHardState) |
		encodeFlag(write.Checkpoint != nil, flagHasCheckpoint) | encodeFlag(write.DiscardsLog, flagDiscardsLog)
	buffer := gather.Tail
	buffer = append(buffer, flags)
	if write.HasHardState {
		buffer = codec.AppendUvarint(buffer, write.HardState.Term)
		buffer = codec.AppendUvarint(buffer, write.HardState.Vote.ReplicaID)
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(write.HardState.Vote.BootID))
		buffer = codec.AppendBool(buffer, write.HardState.IsRecovering)
		buffer = appendPosition(buffer, write.HardState.ShutdownPosition)
	}
	if write.Checkpoint != nil {
		buffer = codec.AppendBytes(buffer, codec.Marshal(write.Checkpoint))
	}
	buffer = codec.AppendUvarint(buffer, write.CommitIndex)
	var firstIndex Index
	if len(write.Entries) > 0 {
		firstIndex = write.Entries[0].Index
	}
	gather.Tail = codec.AppendUvarint(buffer, firstIndex)
	appendEntries(gather, write.Entries)
}

// ReadWrite decodes what AppendWrite wrote and leaves later bytes unread. The data
// of the entries aliases the input. An error wraps codec.ErrMalformed.
func ReadWrite(reader *codec.Reader) (Write, error) {
	flags := reader.ReadUint8()
	write := Write{HasHardState: flags&flagHasHardState != 0, DiscardsLog: flags&flagDiscardsLog != 0}
	if write.HasHardState {
		write.HardState.Term = Term(reader.ReadUvarint())
		write.HardState.Vote.ReplicaID = identity.ReplicaID(reader.ReadUvarint())
		write.HardState.Vote.BootID = identity.BootID(reader.ReadUint64())
		write.HardState.IsRecovering = reader.ReadBool()
		write.HardState.ShutdownPosition = readPosition(reader)
	}
	if flags&flagHasCheckpoint != 0 {
		checkpoint, err := codec.Unmarshal[Checkpoint](reader.ReadBytes())
		if err != nil {
			return Write{}, fmt.Errorf("decode the checkpoint of a write: %w", err)
		}
		write.Checkpoint = &checkpoint
	}
	write.CommitIndex = Index(reader.ReadUvarint())
	write.Entries = readEntries(reader, nil, Index(reader.ReadUvarint()))
	if err := reader.Err(); err != nil {
		return Write{}, fmt.Errorf("decode a write: %w", err)
	}
	for _, entry := range write.Entries {
		if err := entry.validate(); err != nil {
			return Write{}, fmt.Errorf("decode entry %d of a write: %w", entry.Index, err)
		}
	}
	return write, nil
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendPosition(buffer []byte, position Position) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, position.Index), position.Term)
}

func readPosition(reader *codec.Reader) Position {
	return Position{Index: Index(reader.ReadUvarint()), Term: Term(reader.ReadUvarint())}
}

// appendEntries omits the indexes, which are consecutive.
func appendEntries(gather *codec.Gather, entries []Entry) {
	gather.Tail = codec.AppendUvarint(gather.Tail, uint64(len(entries)))
	for index := range entries {
		entry := &entries[index]
		buffer := append(codec.AppendUvarint(gather.Tail, entry.Term), byte(entry.Kind))
		gather.Tail = codec.AppendUvarint(buffer, uint64(len(entry.Data)))
		gather.AppendShared(entry.Data)
	}
}

func readEntries(reader *codec.Reader, entries []Entry, firstIndex Index) []Entry {
	count := reader.ReadCount()
	for offset := 0; offset < count && reader.Err() == nil; offset++ {
		entry := Entry{Index: firstIndex + Index(offset), Term: Term(reader.ReadUvarint()), Kind: EntryKind(reader.ReadUint8())}
		if data := reader.ReadBytes(); len(data) > 0 {
			entry.Data = data // an empty slice would keep the input alive
		}
		entries = append(entries, entry)
	}
	return entries
}

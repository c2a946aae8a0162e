package catchup

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// testLog is the retained part of an endless byte sequence, split into files. Each
// byte counts as one entry, so the applied index is end.
type testLog struct{ start, end, fileBytes int64 }

func formatFileName(position int64) string { return fmt.Sprintf("%012d", position) }

// fillContent writes the bytes that every replica has in a file at offset. None is zero.
func fillContent(name string, offset int64, buffer []byte) []byte {
	position, _ := strconv.ParseInt(name, 10, 64)
	for index := range buffer {
		buffer[index] = byte(uint64(position+offset+int64(index))*0x9e3779b97f4a7c15>>56) | 1
	}
	return buffer
}

// trimTo drops the files that are not needed to retain retainedBytes.
func (l *testLog) trimTo(retainedBytes int64) {
	l.start = max(l.start, (l.end-retainedBytes)/l.fileBytes*l.fileBytes)
}

func (l *testLog) listFiles() []statemachine.File {
	var files []statemachine.File
	for position := l.start; position < l.end; position += l.fileBytes {
		files = append(files, statemachine.File{Name: formatFileName(position), SizeBytes: min(l.fileBytes, l.end-position)})
	}
	return files
}

// testMachine has the methods of a statemachine.Machine that catch-up uses.
type testMachine struct {
	statemachine.Machine
	log       *testLog // shared by the replicas that are up to date
	readFault func(name string, offset int64) error
	readCount int
	sync      func() error
	padding   []byte // of the state
	// expectsInvalidRanges makes ReadFile refuse them as a partition does, instead of failing the test.
	expectsInvalidRanges bool
}

func (m *testMachine) TakeSnapshot() statemachine.Snapshot {
	return testSnapshot{log: *m.log, machine: m}
}

func (m *testMachine) ReadFile(name string, offset int64, buffer []byte) error {
	m.readCount++
	if m.readFault != nil {
		if err := m.readFault(name, offset); err != nil {
			return err
		}
	}
	files := m.log.listFiles()
	index := slices.IndexFunc(files, func(file statemachine.File) bool { return file.Name == name })
	if index < 0 {
		return fs.ErrNotExist
	}
	if offset+int64(len(buffer)) > files[index].SizeBytes {
		if m.expectsInvalidRanges {
			return errcode.ErrInvalidArgument
		}
		panic(fmt.Sprintf("read of %q at byte offset %d is beyond every snapshot", name, offset))
	}
	fillContent(name, offset, buffer)
	return nil
}

// writeFiles stores the log as an open machine would: durably only after Sync.
func (m *testMachine) writeFiles(fileSystem vfs.FS, directory string) error {
	if err := vfs.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	files := m.log.listFiles()
	visitFiles := func(visit func(vfs.File, statemachine.File) error) error {
		for _, file := range files {
			handle, err := fileSystem.OpenOrCreate(filepath.Join(directory, file.Name))
			if err != nil {
				return err
			}
			if err := errors.Join(visit(handle, file), handle.Close()); err != nil {
				return err
			}
		}
		return nil
	}
	m.sync = func() error {
		err := visitFiles(func(handle vfs.File, _ statemachine.File) error { return handle.Sync() })
		return errors.Join(err, fileSystem.SyncDirectory(directory))
	}
	return visitFiles(func(handle vfs.File, file statemachine.File) error {
		_, err := handle.WriteAt(fillContent(file.Name, 0, make([]byte, file.SizeBytes)), 0)
		return err
	})
}

type testSnapshot struct {
	statemachine.Snapshot
	log     testLog
	machine *testMachine
}

func (s testSnapshot) State() []byte {
	return append(fmt.Appendln(nil, s.log.start, s.log.end, s.log.fileBytes), s.machine.padding...)
}

func decodeState(state []byte) (log testLog, err error) {
	_, err = fmt.Sscanln(string(state), &log.start, &log.end, &log.fileBytes)
	return log, err
}

func (s testSnapshot) Files() []statemachine.File { return s.log.listFiles() }

func (s testSnapshot) Sync() error {
	if s.machine.sync == nil {
		return nil
	}
	return s.machine.sync()
}

// testReplicas implements Replicas.
type testReplicas map[identity.GroupID]statemachine.Machine

func (r testReplicas) CaptureSnapshot(groupID identity.GroupID, replicaID identity.ReplicaID) (Capture, error) {
	machine, err := r.GetMachine(groupID, replicaID)
	if err != nil {
		return Capture{}, err
	}
	snapshot := machine.TakeSnapshot()
	position := raft.Position{Index: raft.Index(snapshot.(testSnapshot).log.end), Term: 1}
	return Capture{Checkpoint: raft.Checkpoint{Position: position}, Snapshot: snapshot}, nil
}

func (testReplicas) ObserveTransfer(bool) bool { return false }
func (testReplicas) IsStalling() bool          { return false }
func (testReplicas) GetLoadBytes() int64       { return 0 }

// loadedReplicas is a Replicas with a load.
type loadedReplicas struct {
	Replicas
	loadBytes int64
}

func (r loadedReplicas) GetLoadBytes() int64 { return r.loadBytes }

func (r testReplicas) GetMachine(groupID identity.GroupID, _ identity.ReplicaID) (statemachine.Machine, error) {
	if machine := r[groupID]; machine != nil {
		return machine, nil
	}
	return nil, errcode.ErrUnavailable
}

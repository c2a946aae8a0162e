// Package marker proves that a WAL has every write that its node has acknowledged, and is no restored copy.
package marker

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sync"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// A marker file never leaves its machine, so its integers are in native byte order.
//
//	offset  size  field
//	     0     4  CRC-32C of the next two fields
//	     4     4  format version
//	     8     8  BootID
//	    16     8  durable end of the WAL
//	    24     8  LineageID
//	    32     4  CRC-32C of the absolute path of the data directory
//
// The end is outside the checksum, so that one atomic store updates it. The last two fields
// are the owner. Without it, a copy that shares the runtime directory would have the proof of
// its original. A release without lineages neither reads nor writes the owner.
const (
	markerVersion       = 1
	markerVersionOffset = 4
	markerBootIDOffset  = 8
	markerEndOffset     = 16
	markerBytes         = 24

	// markerSuffixFormat follows the ClusterID in the file name, and takes the NodeID.
	markerSuffixFormat = "-%d.marker"

	// UnreachableEnd makes a marker prove nothing.
	UnreachableEnd wal.Position = math.MaxUint64
)

// ErrUnproven means that the WAL may lack writes that the node has acknowledged.
var ErrUnproven = errors.New("the data directory may be outdated")

// Marker records, outside the data directory, how far the WAL has been acknowledged.
// It is safe for concurrent use.
type Marker struct {
	fileSystem vfs.FS
	directory  string
	dataPath   string
	bootID     identity.BootID

	// mutex is held during I/O.
	mutex     sync.Mutex
	path      string   // set by Verify and Create
	owner     []byte   // set by Create
	file      vfs.File // replaces mapping if the marker is on a disk
	isWritten bool
	isInvalid bool

	// endMutex is never held during a system call, because the event loop takes it. It follows mutex.
	endMutex sync.Mutex
	mapping  vfs.Mapping // nil until Create
	hasFile  bool
	end      wal.Position
	// otherNodes are those of the cluster that had a marker in the directory at the last Create.
	otherNodes []Node
}

// Node identifies the writer of a marker.
type Node struct {
	ClusterID identity.ClusterID
	NodeID    identity.NodeID
	LineageID identity.LineageID
}

// New returns the Marker of the process bootID, in directory, for the data directory at the absolute dataPath.
func New(fileSystem vfs.FS, directory, dataPath string, bootID identity.BootID) *Marker {
	return &Marker{fileSystem: fileSystem, directory: directory, dataPath: dataPath, bootID: bootID}
}

func getMarkerPath(directory string, clusterID identity.ClusterID, nodeID identity.NodeID) string {
	return filepath.Join(directory, clusterID.String()+fmt.Sprintf(markerSuffixFormat, nodeID))
}

// Verify checks history against the marker of the previous process. The error wraps
// ErrUnproven if the proof fails.
func (m *Marker) Verify(node Node, history *wal.History) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.path = getMarkerPath(m.directory, node.ClusterID, node.NodeID)
	owner, err := verifyMarkerFile(m.fileSystem, m.path, history)
	if len(owner) > 0 && !slices.Equal(owner, m.encodeOwner(node)) {
		return fmt.Errorf("%w: marker %q belongs to another path or lineage", ErrUnproven, m.path)
	}
	return err
}

func (m *Marker) encodeOwner(node Node) []byte {
	owner := binary.NativeEndian.AppendUint64(nil, uint64(node.LineageID))
	return binary.NativeEndian.AppendUint32(owner, codec.Checksum([]byte(m.dataPath)))
}

func verifyMarkerFile(fileSystem vfs.FS, path string, history *wal.History) (owner []byte, err error) {
	content, err := vfs.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: marker %q is missing, as after a reboot", ErrUnproven, path)
	}
	if err != nil && !vfs.IsUnreadable(err) {
		return nil, err
	}
	if len(content) < markerBytes || binary.NativeEndian.Uint32(content) != computeMarkerChecksum(content) {
		return nil, fmt.Errorf("%w: marker %q is damaged", ErrUnproven, path)
	}
	if err := vfs.CheckVersion(path, binary.NativeEndian.Uint32(content[markerVersionOffset:]), markerVersion); err != nil {
		return nil, err
	}
	bootID := identity.BootID(binary.NativeEndian.Uint64(content[markerBootIDOffset:]))
	end := wal.Position(binary.NativeEndian.Uint64(content[markerEndOffset:]))
	if !history.Reaches(bootID, end) {
		return nil, fmt.Errorf("%w: the WAL does not end with boot %016x at or after position %d", ErrUnproven, bootID, end)
	}
	history.RecordSync(bootID, end)
	return content[markerBytes:], nil
}

// Create atomically replaces the node's marker with one for this process. initialEnd is the
// end of the WAL, or UnreachableEnd if that can Advance during the call.
func (m *Marker) Create(node Node, initialEnd wal.Position) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isInvalid {
		return errors.New("create marker: an earlier write has failed")
	}
	m.path, m.owner = getMarkerPath(m.directory, node.ClusterID, node.NodeID), m.encodeOwner(node)
	if err := m.writeFile(initialEnd); err != nil {
		return fmt.Errorf("create marker: %w", err)
	}
	return m.findOtherNodes(node)
}

// GetWrittenPath returns the path of a marker that this process keeps current, or "".
func (m *Marker) GetWrittenPath() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isWritten || m.isInvalid {
		return ""
	}
	return m.path
}

// Rewrite repeats Create. After a failure it leaves no file, which Advance would not update.
func (m *Marker) Rewrite() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isInvalid {
		return nil
	}
	if err := m.writeFile(UnreachableEnd); err != nil {
		return errors.Join(err, m.fileSystem.RemoveAll(m.path))
	}
	return nil
}

// writeFile leaves initialEnd in the file until it is mapped.
func (m *Marker) writeFile(initialEnd wal.Position) error {
	m.isWritten = true
	if err := errors.Join(m.replaceTarget(nil, nil), vfs.ReplaceFile(m.fileSystem, m.path, m.encodeContent(initialEnd))); err != nil {
		return err
	}
	mapping, err := m.fileSystem.Map(m.path, markerBytes)
	var file vfs.File
	if errors.Is(err, errors.ErrUnsupported) {
		file, err = m.fileSystem.Open(m.path)
	}
	if err != nil {
		return err
	}
	return errors.Join(m.replaceTarget(mapping, file), m.writeEndLocked())
}

// MoveTo replaces the marker with a copy at path. The deletion is durable first, because
// a process that resumed without a recovery would make the copy false and never revoke it.
// The WAL must be closed.
func (m *Marker) MoveTo(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isInvalid {
		return nil
	}
	if err := m.fileSystem.RemoveAll(m.path); err != nil {
		return err
	}
	if err := m.fileSystem.SyncDirectory(m.directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return writeShutdownRecord(m.fileSystem, path, m.encodeContent(m.end))
}

func (m *Marker) encodeContent(end wal.Position) []byte {
	content := make([]byte, markerBytes)
	binary.NativeEndian.PutUint32(content[markerVersionOffset:], markerVersion)
	binary.NativeEndian.PutUint64(content[markerBootIDOffset:], uint64(m.bootID))
	binary.NativeEndian.PutUint64(content[markerEndOffset:], uint64(end))
	binary.NativeEndian.PutUint32(content, computeMarkerChecksum(content))
	return append(content, m.owner...)
}

func computeMarkerChecksum(content []byte) uint32 {
	return codec.Checksum(content[markerVersionOffset:markerEndOffset])
}

func (m *Marker) findOtherNodes(node Node) error {
	names, err := m.fileSystem.List(m.directory)
	var others []Node
	for _, name := range names {
		other := Node{ClusterID: node.ClusterID}
		if _, err := fmt.Sscanf(name, node.ClusterID.String()+markerSuffixFormat, &other.NodeID); err == nil && other.NodeID != node.NodeID {
			others = append(others, other)
		}
	}
	m.endMutex.Lock()
	defer m.endMutex.Unlock()
	m.otherNodes = others
	return err
}

// TakeRetiredPaths returns, once each, the markers that retired nodes have left in the directory. It does not block.
func (m *Marker) TakeRetiredPaths(isRetired func(identity.NodeID) bool) (paths []string) {
	m.endMutex.Lock()
	defer m.endMutex.Unlock()
	m.otherNodes = slices.DeleteFunc(m.otherNodes, func(other Node) bool {
		if !isRetired(other.NodeID) {
			return false
		}
		paths = append(paths, getMarkerPath(m.directory, other.ClusterID, other.NodeID))
		return true
	})
	return paths
}

// Advance must run after the WAL is synced up to end and before that is acknowledged.
// So must WriteEnd, unless isStored.
func (m *Marker) Advance(end wal.Position) (isStored bool) {
	m.endMutex.Lock()
	defer m.endMutex.Unlock()
	m.end = end
	if m.mapping != nil {
		m.mapping.StoreUint64(markerEndOffset, uint64(end))
	}
	return !m.hasFile
}

// WriteEnd blocks until a marker on a disk has the argument of the last Advance.
func (m *Marker) WriteEnd() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.writeEndLocked()
}

func (m *Marker) writeEndLocked() error {
	if m.file == nil {
		return nil
	}
	m.endMutex.Lock()
	end := m.end
	m.endMutex.Unlock()
	_, err := m.file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(end)), markerEndOffset)
	return err
}

// Invalidate deletes the marker, and keeps this process from creating another.
func (m *Marker) Invalidate() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isInvalid = true
	return m.fileSystem.RemoveAll(m.path)
}

// Close leaves the file for the next process.
func (m *Marker) Close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.replaceTarget(nil, nil)
}

// replaceTarget requires mutex. It stores the end in mapping, and closes the previous mapping or file. Both may be nil.
func (m *Marker) replaceTarget(mapping vfs.Mapping, file vfs.File) error {
	m.endMutex.Lock()
	previous := cmp.Or[io.Closer](m.mapping, m.file)
	if m.mapping, m.file, m.hasFile = mapping, file, file != nil; mapping != nil {
		mapping.StoreUint64(markerEndOffset, uint64(m.end))
	}
	m.endMutex.Unlock()
	if previous == nil {
		return nil
	}
	return previous.Close()
}

package simulation

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	segmentSuffix      = ".segment"
	segmentHeaderBytes = 16
)

// damage is a byte of a segment in which a bit was flipped.
type damage struct {
	disk         *disk
	path         string
	offset       int64
	damagedValue byte
}

// injectSegmentDamage leaves the process running, so a read, a catch-up or the scrub finds the damage.
func injectSegmentDamage(m *machine, record func()) {
	s := m.simulation
	group, _ := s.view.GetGroup(s.choosePartition())
	member, _ := group.FindMember(m.getNodeID())
	r, path := s.replicas[member.ReplicaID], m.chooseFile(getReplicaDirectory(member.ReplicaID))
	if r == nil || !m.canLose(lossOfState) {
		return
	}
	offset, isFlipped := m.flipBit(path)
	// The other files are cursors of transfers, which need no repair.
	if isFlipped && strings.HasSuffix(path, segmentSuffix) {
		record()
		damagedValue, _ := readByte(m.disk, path, offset)
		if !slices.ContainsFunc(r.damages, func(d damage) bool { return d.path == path && d.offset == offset }) {
			r.damages = append(r.damages, damage{m.disk, path, offset, damagedValue})
		}
	}
}

func readByte(fileSystem vfs.FS, path string, offset int64) (value byte, exists bool) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	var buffer [1]byte
	_, err = file.ReadAt(buffer[:], offset)
	return buffer[0], err == nil
}

// isDamaged looks at every damage that r has ever had, because a restored backup can bring one back.
func (r *replicaRecord) isDamaged() bool { return slices.ContainsFunc(r.damages, damage.isPresent) }

func (d damage) isPresent() bool {
	for _, fileSystem := range []vfs.FS{d.disk, d.disk.NewDurableView()} {
		if value, exists := readByte(fileSystem, d.path, d.offset); exists && value == d.damagedValue {
			return true
		}
	}
	return false
}

// findDamage returns an error while a replica of the process has a damaged segment.
func (p *process) findDamage() error {
	for _, status := range p.Host.ListStatuses() {
		if err := p.machine.simulation.replicas[status.ReplicaID].findDamage(status.Machine); err != nil {
			return err
		}
	}
	return nil
}

// findDamage accepts a damaged byte only if its batch is deleted, and stateMachine has found the damage and omits it from reads.
func (r *replicaRecord) findDamage(stateMachine statemachine.Machine) error {
	editor, isEditor := stateMachine.(statemachine.FileEditor)
	for _, d := range r.damages {
		if isEditor && editor.HasOmittedBytes(filepath.Base(d.path), d.offset) && d.isInDeletedBatch(&r.history.records) {
			continue
		}
		// The durable view may lack an unlink or a rewrite for good, since no kernel writes back here.
		if value, exists := readByte(d.disk, d.path, d.offset); exists && value == d.damagedValue {
			return fmt.Errorf("byte %d of %s is still damaged", d.offset, d.path)
		}
	}
	return nil
}

// isInDeletedBatch reports whether d is in a batch that ends at or before the start offset of model.
func (d damage) isInDeletedBatch(model *recordModel) bool {
	for _, rewritten := range model.replacements {
		if rewritten.GetFileName() == filepath.Base(d.path) {
			endPosition := rewritten.firstPosition
			for _, batch := range rewritten.batches {
				if recordbatch.Header(batch).GetEndOffset() <= model.startOffset {
					endPosition += int64(len(batch))
				}
			}
			return segmentHeaderBytes <= d.offset && d.offset < endPosition
		}
	}
	offset, err := strconv.ParseInt(strings.TrimSuffix(filepath.Base(d.path), segmentSuffix), 10, 64)
	if err != nil {
		return false
	}
	endPosition := int64(segmentHeaderBytes)
	for offset < model.startOffset && model.batches[offset].GetEndOffset() <= model.startOffset {
		endPosition += int64(len(model.batches[offset]))
		offset = model.batches[offset].GetEndOffset()
	}
	return segmentHeaderBytes <= d.offset && d.offset < endPosition
}

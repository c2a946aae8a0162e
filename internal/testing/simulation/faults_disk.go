package simulation

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const diskCapacityBytes = 1 << 40

var errProcessEnded = errors.New("the simulated process has ended")

var changingOperations = []vfstest.Operation{
	vfstest.OperationCreate, vfstest.OperationRename, vfstest.OperationRemove, vfstest.OperationMkdir,
	vfstest.OperationWrite, vfstest.OperationTruncate, vfstest.OperationSync, vfstest.OperationSyncDirectory,
}

// trap is a fault in the middle of a task, between two disk operations. It outlasts a
// process, so it can interrupt a start.
type trap struct {
	operations []vfstest.Operation
	pathPrefix string
	// skipCount is the number of matching operations that still pass.
	skipCount int
	// fire returns the error of the operation.
	fire func(operation vfstest.Operation, path string) error
}

// setTrap narrows the operations and paths at random, or nearly every trap would fire at a WAL commit.
func (m *machine) setTrap(fire func(vfstest.Operation, string) error) {
	random := m.simulation.random
	m.trap = &trap{
		operations: chooseOne(random, changingOperations, changingOperations,
			[]vfstest.Operation{vfstest.OperationSync}, []vfstest.Operation{chooseOne(random, changingOperations...)}),
		pathPrefix: chooseOne(random, "/", "/", walDirectory, replicasDirectory, replicasDirectory, viewPath),
		skipCount:  random.IntN(chooseOne(random, 2, 16)),
		fire:       fire,
	}
}

// interceptOperation is the vfstest.Fault of the machine's disk.
func (m *machine) interceptOperation(operation vfstest.Operation, path string) (err error) {
	if t := m.trap; t != nil && m.process != nil && slices.Contains(t.operations, operation) && strings.HasPrefix(path, t.pathPrefix) {
		if t.skipCount--; t.skipCount < 0 {
			m.trap = nil
			m.simulation.logger.Info("trap", "host", m.hostName, "operation", operation, "path", path)
			err = t.fire(operation, path)
		}
	}
	m.checkFileChange(operation, path)
	if operation == vfstest.OperationSync || operation == vfstest.OperationSyncDirectory {
		m.disk.hasUnreadSync = true
	}
	// The task that a trap interrupted runs to its end, and must have no further effect.
	if m.process == nil && operation != vfstest.OperationOpen && operation != vfstest.OperationRead {
		return errProcessEnded
	}
	return err
}

func injectKillTrap(m *machine, record func()) {
	m.setTrap(func(vfstest.Operation, string) error {
		injectKill(m, record)
		return nil
	})
}

func injectPowerLossTrap(m *machine, record func()) {
	m.setTrap(func(vfstest.Operation, string) error {
		injectPowerLoss(m, record)
		return nil
	})
}

func injectDiskErrorTrap(m *machine, record func()) {
	m.setTrap(func(operation vfstest.Operation, path string) error {
		if !m.canLose(lossOfProof) {
			return nil
		}
		record()
		m.process.hasDiskError = true
		if operation == vfstest.OperationSync {
			m.disk.AbandonWrites(path)
		}
		return syscall.EIO
	})
}

func injectDiskStall(m *machine, record func()) {
	record()
	m.stalledUntil = m.simulation.getTime() + m.simulation.drawFaultDuration()
}

func injectWipe(m *machine, record func()) {
	if m.tryLosing(lossOfNode) {
		record()
		m.wipeDisk()
	}
}

// injectFullDisk takes space away, as another program would. The node may find itself over its capacity.
func injectFullDisk(m *machine, record func()) {
	record()
	s, usedFraction := m.simulation, chooseOne(m.simulation.random, 0.9, 0.96, 0.99, 1, 1.2)
	m.disk.LimitCapacity(int64(float64(m.disk.CountBytes("/"))/usedFraction) + 1)
	m.disk.mayLackExpiredSegments = true
	s.simulator.Schedule(time.Duration(s.random.Int64N(int64(maxFaultDuration))), func() { m.disk.SetCapacity(diskCapacityBytes) })
}

func injectWALDamage(m *machine, record func()) {
	if m.damageFile(m.chooseFile(walDirectory), lossOfState) {
		record()
		m.disk.hasDamagedWAL, m.disk.mayLackExpiredSegments, m.disk.mayLackSupersededSegments = true, true, true
	}
}

// injectViewDamage loses no Raft state, so it may hit every node. Only the first view has no other copy.
func injectViewDamage(m *machine, record func()) {
	if m.simulation.view.Version > 1 && m.damageFile(chooseOne(m.simulation.random, viewPath, viewChangesPath), lossOfProof) {
		record()
	}
}

func injectIdentityDamage(m *machine, record func()) {
	if !m.hasDamagedIdentity && m.damageFile(identityPath, lossOfNode) {
		record()
		m.joinToken, m.hasDamagedIdentity = identity.Token{}, true
	}
}

// chooseFile returns the path of a random durable file in directory, or "".
func (m *machine) chooseFile(directory string) string {
	names, _ := m.disk.NewDurableView().List(directory) // a missing directory has no files
	if len(names) == 0 {
		return ""
	}
	return filepath.Join(directory, chooseOne(m.simulation.random, names...))
}

// damageFile stops the machine and flips a bit, if the fault model allows that and the file exists.
func (m *machine) damageFile(path string, extent lossExtent) (isDamaged bool) {
	if m.tryLosing(extent) {
		_, isDamaged = m.flipBit(path)
	}
	return isDamaged
}

// flipBit damages a random byte of the file at path, if there is one.
func (m *machine) flipBit(path string) (offset int64, isFlipped bool) {
	offset = m.simulation.random.Int64N(max(m.disk.CountBytes(path), 1))
	m.simulation.logger.Info("bit flip", "host", m.hostName, "path", path, "offset", offset)
	return offset, m.disk.FlipBit(path, offset) == nil
}

//go:build linux

package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// maxFileBytes is where a writer of chunks starts to overwrite its file.
const maxFileBytes = 256 << 20

func (m *machine) measureDisk() error {
	// Direct I/O needs aligned memory.
	data, err := unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANONYMOUS|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	rand.Read(data)
	return errors.Join(m.measureWrites("buffered", 0, data), m.measureWrites("direct", unix.O_DIRECT, data), unix.Munmap(data))
}

// measureWrites uses one file per node. Small writes overwrite blocks, so that fdatasync has no metadata to commit.
func (m *machine) measureWrites(mode string, statusFlags int, data []byte) error {
	var chunkWrites, blockWrites []func() error
	for range nodeCount {
		file, err := os.CreateTemp(m.directory, "roofline-")
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, statusFlags)
		if err := errors.Join(os.NewSyscallError("select "+mode+" I/O", err), os.Remove(file.Name())); err != nil {
			return err
		}
		chunkWrites = append(chunkWrites, newSyncedWrite(file, data, maxFileBytes))
		blockWrites = append(blockWrites, newSyncedWrite(file, data[:blockBytes], chunkBytes))
	}
	chunks, chunksErr := m.timeCalls(chunkWrites...)
	single, singleErr := m.timeCalls(blockWrites[0])
	parallel, parallelErr := m.timeCalls(blockWrites...)
	if err := errors.Join(chunksErr, singleErr, parallelErr); err != nil {
		return err
	}
	m.syncLatency = min(cmp.Or(m.syncLatency, single.p50), single.p50)
	m.diskBytesPerSecond = max(m.diskBytesPerSecond, chunks.callsPerSecond*chunkBytes)
	m.printMicros(mode+"_fsync_p50", single.p50)
	m.printMicros(mode+"_fsync_p99", single.p99)
	m.printFigure(mode+"_fsyncs_per_s", parallel.callsPerSecond)
	m.printFigure(mode+"_write_mb_per_s", chunks.callsPerSecond*chunkBytes/1e6)
	return nil
}

// newSyncedWrite returns an operation that cycles through the first sizeBytes of file.
func newSyncedWrite(file *os.File, data []byte, sizeBytes int64) func() error {
	var offset int64
	return func() error {
		_, err := file.WriteAt(data, offset)
		offset = (offset + int64(len(data))) % sizeBytes
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	}
}

package node

import (
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/churnlog/churnlog/internal/api/kafka"
)

const (
	// reservedCoreCount cores run the core loop and the disk's writes, so smaller machines have no I/O loop.
	reservedCoreCount = 2
	// maxIOLoopCount loops saturate the core loop with any request.
	maxIOLoopCount = 12

	// baseProcessBytes holds all queues of a node when they are full, at a buffer scale of 1.
	baseProcessBytes = 1 << 30
	// Each step of the buffer scale needs these resources. Beyond maxBufferScale, the one WAL is the limit.
	coresPerScaleStep = 2
	bytesPerScaleStep = 2 * baseProcessBytes
	maxBufferScale    = 4
)

// initialCoreCount is GOMAXPROCS at the start of the process, which follows its CPU affinity and its cgroup.
var initialCoreCount = runtime.GOMAXPROCS(0)

// capacity is the size of the machine, or of the process's cgroup. The limits of a node follow from it.
type capacity struct {
	coreCount   int
	memoryBytes int64
}

func loadCapacity() capacity {
	memoryBytes, err := memlimit.FromSystem()
	if err != nil {
		memoryBytes = baseProcessBytes
	}
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, cgroupBytes)
	}
	return capacity{coreCount: initialCoreCount, memoryBytes: int64(memoryBytes)}
}

func (c capacity) countIOLoops() int {
	return min(max(c.coreCount-reservedCoreCount, 0), maxIOLoopCount)
}

// getBufferScale returns the factor for the limits on queued bytes.
func (c capacity) getBufferScale() int {
	return max(min(c.coreCount/coresPerScaleStep, int(c.memoryBytes/bytesPerScaleStep), maxBufferScale), 1)
}

// getSoftLimitBytes leaves half of a large machine to the page cache. A small one leaves a quarter to
// the binary, socket buffers and unwritten pages, which a cgroup counts too.
func (c capacity) getSoftLimitBytes() int64 {
	return max(min(c.memoryBytes, baseProcessBytes)/4*3, c.memoryBytes/2)
}

// getMaxKafkaConnectionCount gives connections a quarter of the memory.
func (c capacity) getMaxKafkaConnectionCount() int {
	return max(int(c.memoryBytes/4/kafka.ConnectionBytes), kafka.DefaultMaxConnectionCount)
}

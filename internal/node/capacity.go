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
	// A node with minIOLoopsPerPeerLoop has one more loop, for its peer sockets.
	minIOLoopsPerPeerLoop = 4

	// baseProcessBytes holds all queues of a node when they are full, at a buffer scale of 1.
	baseProcessBytes = 1 << 30
	// Each step of the buffer scale needs these resources. Beyond maxBufferScale, the one WAL is the limit.
	coresPerScaleStep = 2
	bytesPerScaleStep = 2 * baseProcessBytes
	maxBufferScale    = 4

	// minMemoryBytes is the lowest Config.MemoryBytes.
	minMemoryBytes = 128 << 20
	// replicaBytes is about the memory of a replica without records and producers.
	replicaBytes = 10 << 10
)

// initialCoreCount is GOMAXPROCS at the start of the process, which follows its CPU affinity and its cgroup.
var initialCoreCount = runtime.GOMAXPROCS(0)

// capacity is the size of the machine, or of the process's cgroup. The limits of a node follow from it.
type capacity struct {
	coreCount   int
	memoryBytes int64
}

// loadCapacity takes Config.MemoryBytes.
func loadCapacity(maxMemoryBytes int64) capacity {
	memoryBytes, err := memlimit.FromSystem()
	if err != nil {
		memoryBytes = baseProcessBytes
	}
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, cgroupBytes)
	}
	if maxMemoryBytes > 0 {
		memoryBytes = min(memoryBytes, uint64(maxMemoryBytes))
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

// getSoftLimitBytes leaves a quarter to the binary, socket buffers and unwritten pages, which a cgroup counts too.
func (c capacity) getSoftLimitBytes() int64 { return c.memoryBytes / 4 * 3 }

// getMaxKafkaConnectionCount gives connections a quarter of the memory. A small node has up to half, because few of them are busy.
func (c capacity) getMaxKafkaConnectionCount() int {
	return int(max(c.memoryBytes/4/kafka.ConnectionBytes, min(c.memoryBytes, baseProcessBytes)*kafka.DefaultMaxConnectionCount/baseProcessBytes))
}

// getMaxReplicaCount gives replicas a quarter of the memory.
func (c capacity) getMaxReplicaCount() int { return int(c.memoryBytes / 4 / replicaBytes) }

// getMaxProducerBytes gives the state of idempotent producers an eighth of the memory.
func (c capacity) getMaxProducerBytes() int64 { return c.memoryBytes / 8 }

package node

import (
	"fmt"
	"log/slog"
	"math"
	"syscall"

	"github.com/churnlog/churnlog/internal/api/kafka"
	"github.com/churnlog/churnlog/internal/platform/osfs"
	"github.com/churnlog/churnlog/internal/platform/tcpnet"
)

const (
	minDescriptorLimit      = 256
	maxAdminConnectionCount = 1024
	maxSegmentFileCount     = 1 << 17
	// Peers get a fourth share until they have minPeerConnectionCount.
	minPeerConnectionCount = 1024
	// reservedDescriptorCount covers the Go runtime, the listeners, the WAL, name lookups
	// and files that are open briefly. One further share covers the files of catch-ups.
	reservedDescriptorCount = 64
	// The other descriptors are divided into descriptorShareCount equal shares. Kafka connections get what other uses leave.
	descriptorShareCount = 32
	descriptorsPerLoop   = 2

	descriptorAdvice = "raise the hard limit to 65536 with `ulimit -n` or systemd's LimitNOFILE"
)

// descriptorBudget divides RLIMIT_NOFILE, so that no listener or cache can take the
// descriptors that another part of the node needs.
type descriptorBudget struct {
	kafkaConnectionCount int
	adminConnectionCount int
	// peerConnectionCount applies to accepted and to dialed connections separately.
	peerConnectionCount int
	segmentFileCount    int
	removedFileCount    int
	// Each I/O loop has descriptorsPerLoop.
	ioLoopCount int
	// isReduced means that descriptors allow fewer Kafka connections than the memory and the default do.
	isReduced bool
}

// loadDescriptorBudget divides the soft limit, which Go has raised to the hard limit.
func loadDescriptorBudget(machine capacity) (descriptorBudget, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return descriptorBudget{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	if limit.Cur < minDescriptorLimit {
		return descriptorBudget{}, fmt.Errorf("the limit on open files (RLIMIT_NOFILE) is %d, and a node needs at least %d; %s",
			limit.Cur, minDescriptorLimit, descriptorAdvice)
	}
	return divideDescriptors(int(min(limit.Cur, math.MaxInt32)), machine), nil
}

func (b descriptorBudget) warnIfReduced(logger *slog.Logger) {
	if b.isReduced {
		logger.Warn("RLIMIT_NOFILE lowers the connection limits; "+descriptorAdvice, "max_kafka_connections", b.kafkaConnectionCount,
			"max_peer_connections", b.peerConnectionCount, "max_admin_connections", b.adminConnectionCount)
	}
}

func divideDescriptors(descriptorLimit int, machine capacity) descriptorBudget {
	share := (descriptorLimit - reservedDescriptorCount) / descriptorShareCount
	ioLoopCount := min(machine.countIOLoops(), share/8)
	b := descriptorBudget{
		ioLoopCount:          ioLoopCount,
		adminConnectionCount: min(3*share, maxAdminConnectionCount),
		peerConnectionCount:  min(max(min(4*share, minPeerConnectionCount), 3*share), tcpnet.DefaultMaxConnectionCount),
		segmentFileCount:     min(3*share, maxSegmentFileCount) - descriptorsPerLoop*ioLoopCount,
		removedFileCount:     min(share, osfs.DefaultMaxRemovedFileCount),
	}
	usedCount := b.adminConnectionCount + 2*b.peerConnectionCount + b.segmentFileCount + descriptorsPerLoop*ioLoopCount + b.removedFileCount
	b.kafkaConnectionCount = min((descriptorShareCount-1)*share-usedCount, machine.getMaxKafkaConnectionCount())
	b.isReduced = b.kafkaConnectionCount < min(kafka.DefaultMaxConnectionCount, machine.getMaxKafkaConnectionCount())
	return b
}

package devcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"syscall"
)

// PortsPerNode is the distance between the Kafka ports of consecutive nodes.
const PortsPerNode = 10

// The layout of the block of ports that belongs to one node.
const (
	kafkaPortOffset       = 0
	peerPortOffset        = 1
	adminPortOffset       = 2
	reservationPortOffset = 9
)

// Free ports are chosen below the ephemeral range, which some machines start at 16384.
// Within it, an outgoing connection could take the port of a node that is restarting.
const (
	firstFreePort  = 10000
	freeBlockCount = 600
)

// ErrPortInUse marks a port on which another process listens.
var ErrPortInUse = errors.New("port is in use")

type portBlock struct {
	firstPort int
	// reservation keeps other clusters out of a block that was chosen as free.
	reservation net.Listener
}

func reservePorts(basePort, nodeIndex int) (portBlock, error) {
	if basePort == 0 {
		return reserveFreePorts()
	}
	block := portBlock{firstPort: basePort + PortsPerNode*nodeIndex}
	if lastPort := block.firstPort + adminPortOffset; basePort < 0 || lastPort > math.MaxUint16 {
		return portBlock{}, fmt.Errorf("ports %d to %d are not within 1 to %d", block.firstPort, lastPort, math.MaxUint16)
	}
	return block, block.checkAvailability()
}

func reserveFreePorts() (block portBlock, err error) {
	for _, index := range rand.Perm(freeBlockCount) {
		block = portBlock{firstPort: firstFreePort + PortsPerNode*index}
		if block.reservation, err = net.Listen("tcp", block.getAddress(reservationPortOffset)); err != nil {
			continue
		}
		if err = block.checkAvailability(); err == nil {
			return block, nil
		}
		block.release()
	}
	return portBlock{}, fmt.Errorf("no free ports from %d to %d: %w", firstFreePort, firstFreePort+PortsPerNode*freeBlockCount-1, err)
}

func (b portBlock) getAddress(offset int) string {
	return fmt.Sprintf("127.0.0.1:%d", b.firstPort+offset)
}

func (b portBlock) checkAvailability() error {
	for _, offset := range []int{kafkaPortOffset, peerPortOffset, adminPortOffset} {
		listener, err := net.Listen("tcp", b.getAddress(offset))
		if errors.Is(err, syscall.EADDRINUSE) {
			return fmt.Errorf("%s: %w", b.getAddress(offset), ErrPortInUse)
		}
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

func (b portBlock) release() {
	if b.reservation != nil {
		b.reservation.Close()
	}
}

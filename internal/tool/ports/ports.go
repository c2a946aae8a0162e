// Package ports assigns loopback ports to the nodes of local clusters and tests.
package ports

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"syscall"
)

// BlockSize is the distance between the first ports of consecutive blocks.
const BlockSize = 10

// Free ports are chosen below the ephemeral range, which some machines start at 16384.
// Within it, an outgoing connection could take the port of a node that is not listening.
const (
	firstFreePort  = 10000
	freeBlockCount = 600
)

// ErrInUse marks a port on which another process listens.
var ErrInUse = errors.New("port is in use")

// Block holds the listen addresses of one node, on consecutive ports from FirstPort.
type Block struct {
	FirstPort                               int
	KafkaAddress, PeerAddress, AdminAddress string

	// reservation listens on the last port of a block from Reserve, and is otherwise nil.
	reservation net.Listener
}

// NewBlock returns the block at firstPort if its addresses are free. It reserves nothing.
func NewBlock(firstPort int) (Block, error) {
	block := Block{FirstPort: firstPort}
	addresses := []*string{&block.KafkaAddress, &block.PeerAddress, &block.AdminAddress}
	if lastPort := firstPort + len(addresses) - 1; firstPort < 1 || lastPort > math.MaxUint16 {
		return Block{}, fmt.Errorf("ports %d to %d are not within 1 to %d", firstPort, lastPort, math.MaxUint16)
	}
	for offset, address := range addresses {
		listener, err := openListener(firstPort + offset)
		if err != nil {
			return Block{}, err
		}
		*address = listener.Addr().String()
		listener.Close()
	}
	return block, nil
}

// Reserve returns a free block. No other call, in any process, returns it before Release.
func Reserve() (block Block, err error) {
	for _, index := range rand.Perm(freeBlockCount) {
		if block, err = reserveBlock(firstFreePort + BlockSize*index); err == nil {
			return block, nil
		}
	}
	return Block{}, fmt.Errorf("no free ports from %d to %d: %w", firstFreePort, firstFreePort+BlockSize*freeBlockCount-1, err)
}

func reserveBlock(firstPort int) (Block, error) {
	reservation, err := openListener(firstPort + BlockSize - 1)
	if err != nil {
		return Block{}, err
	}
	block, err := NewBlock(firstPort)
	if err != nil {
		reservation.Close()
		return Block{}, err
	}
	block.reservation = reservation
	return block, nil
}

// Release ends the reservation of b, if it has one.
func (b Block) Release() {
	if b.reservation != nil {
		b.reservation.Close()
	}
}

func openListener(port int) (net.Listener, error) {
	address := fmt.Sprintf("127.0.0.1:%d", port)
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("%s: %w", address, ErrInUse)
	}
	return listener, err
}

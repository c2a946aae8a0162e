package node

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// peerPortDelay exceeds a usual start, and is less than the time for which a disaster recovery waits for nodes.
const peerPortDelay = time.Second

// holdPeerPort accepts and closes the connections to address, from peerPortDelay until release returns. A disaster
// recovery takes a refused connection as evidence that a node has stopped, which is wrong while it replays its WAL.
func holdPeerPort(ctx context.Context, address string) (release func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		if !wakeup.Sleep(ctx, peerPortDelay) {
			return
		}
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
		if err != nil {
			return // the transport's Listen reports it
		}
		tasks.Go(func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				socket.Close()
			}
		})
		<-ctx.Done()
		listener.Close()
	})
	return func() {
		cancel()
		tasks.Wait()
	}
}

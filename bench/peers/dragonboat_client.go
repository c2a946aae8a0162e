package main

import (
	"bufio"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// dragonboatClient sends each append to the last known leader of its group, over one
// connection per node.
type dragonboatClient struct {
	tlsConfig      *tls.Config
	requestTimeout time.Duration
	leaderIndexes  []atomic.Int32 // node indexes, by group
	connections    []*dragonboatConnection
}

type dragonboatConnection struct {
	client  *dragonboatClient
	address string

	mutex        sync.Mutex
	writer       *batchWriter // nil while disconnected
	isClosed     bool
	nextDialTime time.Time
	lastID       uint64
	pending      map[uint64]*appendRequest
}

func newDragonboatClient(addresses []string, groupCount int, tlsConfig *tls.Config, requestTimeout time.Duration) *dragonboatClient {
	c := &dragonboatClient{tlsConfig: tlsConfig, requestTimeout: requestTimeout, leaderIndexes: make([]atomic.Int32, groupCount)}
	for group := range c.leaderIndexes {
		c.leaderIndexes[group].Store(int32(getMemberIndex(group, 0)))
	}
	for _, address := range addresses {
		c.connections = append(c.connections, &dragonboatConnection{client: c, address: address, pending: map[uint64]*appendRequest{}})
	}
	return c
}

func (c *dragonboatClient) sendAppend(request *appendRequest) {
	c.connections[c.leaderIndexes[request.record.Partition].Load()].sendProposal(request)
}

// handleResult tries a random node next if the leader is unknown.
func (c *dragonboatClient) handleResult(request *appendRequest, result proposalResult) {
	leaderIndex := rand.IntN(nodeCount)
	if result.leaderID != 0 {
		leaderIndex = getNodeIndex(result.leaderID)
	}
	c.leaderIndexes[request.record.Partition].Store(int32(leaderIndex))
	if result.isApplied {
		request.acknowledge()
	} else {
		request.retry()
	}
}

func (c *dragonboatClient) close() {
	for _, connection := range c.connections {
		connection.mutex.Lock()
		if connection.isClosed = true; connection.writer != nil {
			connection.writer.close()
		}
		connection.mutex.Unlock()
	}
}

func (c *dragonboatConnection) sendProposal(request *appendRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer == nil && !c.tryToConnect() {
		c.client.handleResult(request, proposalResult{})
		return
	}
	c.lastID++
	c.pending[c.lastID] = request
	record := request.record
	message := proposal{id: c.lastID, shardID: getShardID(int(record.Partition)), timeout: c.client.requestTimeout, value: record.Value}
	c.writer.writeMessage(message.encode)
}

// tryToConnect is called with the mutex held. A dial on loopback does not block.
func (c *dragonboatConnection) tryToConnect() bool {
	if c.isClosed || time.Now().Before(c.nextDialTime) {
		return false
	}
	c.nextDialTime = time.Now().Add(retryBackoff)
	conn, err := net.Dial("tcp", c.address)
	if err != nil {
		return false
	}
	if c.client.tlsConfig != nil {
		conn = tls.Client(conn, c.client.tlsConfig)
	}
	c.writer = startBatchWriter(conn)
	go c.readResults(bufio.NewReaderSize(conn, readBufferBytes))
	return true
}

func (c *dragonboatConnection) readResults(reader *bufio.Reader) {
	for result, err := readProposalResult(reader); err == nil; result, err = readProposalResult(reader) {
		c.mutex.Lock()
		request := c.pending[result.id]
		delete(c.pending, result.id)
		c.mutex.Unlock()
		c.client.handleResult(request, result)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writer.close()
	c.writer = nil
	for _, request := range c.pending {
		c.client.handleResult(request, proposalResult{})
	}
	clear(c.pending)
}

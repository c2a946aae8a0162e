package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"slices"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/statemachine"

	"github.com/churnlog/churnlog/internal/platform/auth"
)

// The timing of Dragonboat's multigroup example: elections start after 1 to 2 s.
const (
	dragonboatTickMillis     = 200
	dragonboatElectionTicks  = 5
	dragonboatHeartbeatTicks = 1
)

func serveDragonboat(ctx context.Context, server *serverConfig) error {
	for _, name := range []string{"raft", "rsm", "transport", "dragonboat", "logdb", "config"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	hostConfig := config.NodeHostConfig{
		NodeHostDir:    server.dataDirectory,
		RaftAddress:    server.peerAddress,
		RTTMillisecond: dragonboatTickMillis,
		Expert:         config.GetDefaultExpertConfig(),
	}
	// Each shard syncs its own log, so fewer of them batch better on one disk.
	hostConfig.Expert.LogDB.Shards, hostConfig.Expert.Engine.ExecShards = server.dragonboatShardCount, server.dragonboatShardCount
	// Each shard also preallocates logs of its write buffer's size, which would fill the disk.
	logConfig := &hostConfig.Expert.LogDB
	logConfig.KVWriteBufferSize = max(logConfig.KVWriteBufferSize/logConfig.Shards, config.GetSmallMemLogDBConfig().KVWriteBufferSize)
	if server.tlsConfig != nil {
		if err := enableMutualTLS(&hostConfig, server); err != nil {
			return err
		}
	}
	host, err := dragonboat.NewNodeHost(hostConfig)
	if err != nil {
		return err
	}
	defer host.Close()

	// The listeners and their goroutines end with the process.
	clientListener, clientErr := net.Listen("tcp", server.clientAddress)
	adminListener, adminErr := net.Listen("tcp", server.adminAddress)
	if err := errors.Join(clientErr, adminErr, rpc.Register(&Membership{host})); err != nil {
		return err
	}
	if server.tlsConfig != nil {
		clientListener = tls.NewListener(clientListener, server.tlsConfig)
	}
	go rpc.Accept(adminListener)
	go func() {
		for conn, err := clientListener.Accept(); err == nil; conn, err = clientListener.Accept() {
			go serveProposals(host, slices.Index(server.peerAddresses, server.peerAddress), conn)
		}
	}()
	<-ctx.Done()
	return nil
}

// enableMutualTLS writes the node's keys to a file, since Dragonboat takes only paths.
func enableMutualTLS(hostConfig *config.NodeHostConfig, server *serverConfig) error {
	secrets, err := auth.ReadSecrets(server.secretFile)
	if err != nil {
		return err
	}
	certificate := server.tlsConfig.Certificates[0]
	authority, authorityErr := secrets.ExportCA()
	key, keyErr := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	keyPair := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Leaf.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	authorityPath, keyPairPath := filepath.Join(server.runtimeDirectory, "ca.pem"), filepath.Join(server.runtimeDirectory, "node.pem")
	hostConfig.MutualTLS, hostConfig.CAFile, hostConfig.CertFile, hostConfig.KeyFile = true, authorityPath, keyPairPath, keyPairPath
	return errors.Join(authorityErr, keyErr, os.MkdirAll(server.runtimeDirectory, 0o700),
		os.WriteFile(authorityPath, authority, 0o600), os.WriteFile(keyPairPath, keyPair, 0o600))
}

// serveProposals answers each proposal once it is applied, in any order.
func serveProposals(host *dragonboat.NodeHost, nodeIndex int, conn net.Conn) {
	writer := startBatchWriter(conn)
	defer writer.close()
	reader := bufio.NewReaderSize(conn, readBufferBytes)
	for request := (proposal{}); request.decode(reader) == nil; {
		id, shardID := request.id, request.shardID
		respond := func(isApplied bool) {
			leaderID, _, _, _ := host.GetLeaderID(shardID) // 0 if it is unknown
			writer.writeMessage(proposalResult{id: id, isApplied: isApplied, leaderID: leaderID}.encode)
		}
		// A follower would forward the proposal, and notice its loss only by the timeout.
		if leaderID, _, _, _ := host.GetLeaderID(shardID); leaderID == 0 || getNodeIndex(leaderID) != nodeIndex {
			respond(false)
			continue
		}
		// Propose copies the value.
		state, err := host.Propose(host.GetNoOPSession(shardID), request.value, request.timeout)
		if err != nil {
			respond(false)
			continue
		}
		go func() {
			result := <-state.ResultC()
			state.Release()
			respond(result.Completed())
		}()
	}
}

// emptyStateMachine does nothing. Snapshots are off, so the Raft log keeps the records.
type emptyStateMachine struct{}

func (emptyStateMachine) Update(entry statemachine.Entry) (statemachine.Result, error) {
	return statemachine.Result{Value: entry.Index}, nil
}

func (emptyStateMachine) Lookup(any) (any, error) { return nil, nil }

func (emptyStateMachine) SaveSnapshot(io.Writer, statemachine.ISnapshotFileCollection, <-chan struct{}) error {
	return errors.ErrUnsupported
}

func (emptyStateMachine) RecoverFromSnapshot(io.Reader, []statemachine.SnapshotFile, <-chan struct{}) error {
	return errors.ErrUnsupported
}

func (emptyStateMachine) Close() error { return nil }

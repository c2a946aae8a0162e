//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/bench/apachekafka"
	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
	"github.com/churnlog/churnlog/internal/tool/ports"
)

const (
	churnlogSystem     = "churnlog"
	kafkaSystem        = "kafka"
	durableKafkaSystem = "kafka-durable"

	// kafkaServerCommand makes this program replace itself with a broker.
	kafkaServerCommand = "exec-kafka"
	kafkaHeapSize      = "6g"
	startTimeout       = 2 * time.Minute
)

// servers is the system under test: one cluster, or with --independent one for each node.
type servers struct {
	directory string
	clusters  []*devcluster.Cluster
	proxies   []net.Listener
}

func startServers(ctx context.Context, o *options) (_ *servers, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	s := &servers{}
	if s.directory, err = os.MkdirTemp(o.directory, "churnlog-node-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.checkRunning(), s.close())
		}
	}()
	config := devcluster.Config{NodeCount: o.nodeCount, BasePort: o.basePort}
	if o.usesTLS {
		config.SecretFile = filepath.Join(s.directory, "secret")
		if err := os.WriteFile(config.SecretFile, auth.GenerateSecrets().Encode(), 0o600); err != nil {
			return nil, err
		}
	}
	clusterCount := 1
	if o.isIndependent {
		clusterCount, config.NodeCount = o.nodeCount, 1
	}
	pinCommands, err := assignCores(config.NodeCount, o.coresPerNode)
	if err != nil {
		return nil, err
	}
	for index := range clusterCount {
		if config.Directory = filepath.Join(s.directory, strconv.Itoa(index)); o.basePort != 0 {
			config.BasePort = o.basePort + index*ports.BlockSize
		}
		cluster, err := devcluster.New(config)
		if err != nil {
			return nil, err
		}
		s.clusters = append(s.clusters, cluster)
		if err := s.delayPeers(cluster, o.roundTripTime); err != nil {
			return nil, err
		}
		if err := startCluster(ctx, cluster, config.SecretFile, pinCommands, o); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *servers) delayPeers(cluster *devcluster.Cluster, roundTripTime time.Duration) error {
	if roundTripTime <= 0 {
		return nil
	}
	for _, node := range cluster.Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		s.proxies, node.PeerProxyAddress = append(s.proxies, listener), listener.Addr().String()
		go serveDelayProxy(listener, node.PeerAddress, roundTripTime/2)
	}
	return nil
}

// assignCores divides the cores of this process. It returns the command prefix that pins each node, and keeps the remaining cores.
func assignCores(nodeCount, coresPerNode int) (pinCommands [][]string, err error) {
	pinCommands = make([][]string, nodeCount)
	if coresPerNode == 0 {
		return pinCommands, nil
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if len(cores) <= nodeCount*coresPerNode {
		return nil, fmt.Errorf("--nodes %d and --cores %d leave none of the %d cores to the client", nodeCount, coresPerNode, len(cores))
	}
	for index := range pinCommands {
		pinCommands[index], cores = []string{"taskset", "-c", strings.Join(cores[:coresPerNode], ",")}, cores[coresPerNode:]
	}
	runtime.GOMAXPROCS(len(cores))
	return pinCommands, exec.Command("taskset", "-a", "-c", "-p", strings.Join(cores, ","), strconv.Itoa(os.Getpid())).Run()
}

func startCluster(ctx context.Context, cluster *devcluster.Cluster, secretFile string, pinCommands [][]string, o *options) (err error) {
	for index, node := range cluster.Nodes {
		command := []string{o.churnlogPath}
		switch o.system {
		case churnlogSystem:
		case kafkaSystem, durableKafkaSystem:
			if command, err = buildKafkaCommand(cluster, index, secretFile, o); err != nil {
				return err
			}
		default:
			return fmt.Errorf("--system: expected %s, %s or %s, actual %q", churnlogSystem, kafkaSystem, durableKafkaSystem, o.system)
		}
		node.BinaryPath = filepath.Join(filepath.Dir(node.LogPath), "start.sh")
		if err := writeStartScript(node.BinaryPath, append(pinCommands[index], command...)); err != nil {
			return err
		}
	}
	if o.system == churnlogSystem {
		return startChurnlog(ctx, cluster)
	}
	for _, node := range cluster.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	kafkaAdmin, err := apachekafka.NewAdmin(apachekafka.AdminConfig{Brokers: cluster.ListKafkaAddresses(), Credentials: cluster.Credentials})
	if err != nil {
		return err
	}
	defer kafkaAdmin.Close()
	return kafkaAdmin.WaitForBrokers(ctx)
}

// startChurnlog keeps the leaders on their nodes, because the benchmark's connections do not follow them.
func startChurnlog(ctx context.Context, cluster *devcluster.Cluster) error {
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	client := cluster.NewAdminClient()
	defer client.Close()
	_, err := client.ChangeSettings(ctx, admin.SettingsChange{IsRebalancing: new(false)})
	return err
}

func writeStartScript(path string, command []string) error {
	script := []byte("#!/bin/sh\nexec")
	for _, word := range command {
		script = fmt.Appendf(script, " '%s'", strings.ReplaceAll(word, "'", `'\''`))
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, fmt.Appendln(script, ` "$@"`), 0o700)
}

// buildKafkaCommand makes the first node the only controller, which is off the data path.
func buildKafkaCommand(cluster *devcluster.Cluster, nodeIndex int, secretFile string, o *options) ([]string, error) {
	newListener := func(address string) apachekafka.Listener {
		return apachekafka.Listener{ListenAddress: address, AdvertisedAddress: address}
	}
	node := cluster.Nodes[nodeIndex]
	encoded, encodeErr := json.Marshal(apachekafka.Server{
		LibraryDirectory: o.kafkaLibraryDirectory, DataDirectory: node.DataDirectory, RuntimeDirectory: node.RuntimeDirectory,
		NodeID: nodeIndex, Controllers: []string{"0@" + cluster.Nodes[0].AdminAddress}, IsBroker: true,
		Client: newListener(node.KafkaAddress), Replication: newListener(node.PeerAddress), Controller: newListener(node.AdminAddress),
		SecretFile: secretFile, IsDurable: o.system == durableKafkaSystem, HeapSize: kafkaHeapSize,
		Properties: append([]string{fmt.Sprint("min.insync.replicas=", len(cluster.Nodes)/2+1)}, o.kafkaProperties...),
	})
	executable, err := os.Executable()
	return []string{executable, kafkaServerCommand, string(encoded)}, errors.Join(encodeErr, err)
}

func isKafkaServerProcess() bool { return len(os.Args) > 2 && os.Args[1] == kafkaServerCommand }

// The signal that ends a server with its parent belongs to the main thread, which must therefore execute the JVM.
func init() {
	if isKafkaServerProcess() {
		runtime.LockOSThread()
	}
}

func execKafka(ctx context.Context, encodedServer string) error {
	var server apachekafka.Server
	if err := json.Unmarshal([]byte(encodedServer), &server); err != nil {
		return err
	}
	return server.Exec(ctx)
}

func (s *servers) listNodes() (nodes []*devcluster.Node) {
	for _, cluster := range s.clusters {
		nodes = append(nodes, cluster.Nodes...)
	}
	return nodes
}

func (s *servers) checkRunning() (err error) {
	for _, node := range s.listNodes() {
		err = errors.Join(err, node.CheckRunning())
	}
	return err
}

func (s *servers) close() (err error) {
	for _, listener := range s.proxies {
		err = errors.Join(err, listener.Close())
	}
	for _, cluster := range s.clusters {
		err = errors.Join(err, cluster.Close())
	}
	return errors.Join(err, os.RemoveAll(s.directory))
}

package devcluster

import (
	"fmt"
	"net"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/tool/ports"
)

// TestMain lets the test binary stand in for a node, and for the parent of one.
func TestMain(m *testing.M) {
	switch {
	case slices.Contains(os.Args, "--fail"):
		fmt.Println("simulated failure")
		os.Exit(3)
	case slices.Contains(os.Args, "serve"):
		runFakeNode()
	case slices.Contains(os.Args, "parent"):
		cluster, _ := New(Config{BinaryPath: os.Args[0], Directory: os.Args[2], NodeCount: 1})
		fmt.Println(cluster.Nodes[0].KafkaAddress, cluster.Nodes[0].Start())
		time.Sleep(time.Minute)
	default:
		m.Run()
	}
}

// runFakeNode listens on the Kafka address until SIGTERM.
func runFakeNode() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	fmt.Printf("zone=%q\n", os.Getenv("CHURNLOG_ZONE"))
	listener, err := net.Listen("tcp", os.Args[slices.Index(os.Args, "--kafka-listen")+1])
	if err != nil {
		panic(err)
	}
	defer listener.Close()
	<-signals
}

func newTestCluster(t *testing.T, config Config) *Cluster {
	config.BinaryPath = os.Args[0]
	cluster, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

func waitForListener(t *testing.T, address string, isExpected bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			connection.Close()
		}
		return isExpected == (err == nil)
	}, 30*time.Second, 5*time.Millisecond)
}

func TestNodeStopsRestartsAndIsWiped(t *testing.T) {
	t.Setenv("CHURNLOG_ZONE", "parent")
	cluster := newTestCluster(t, Config{NodeCount: 1})
	node := cluster.Nodes[0]
	require.ErrorIs(t, node.Signal(syscall.SIGTERM), os.ErrProcessDone)
	require.NoError(t, node.Start())
	require.ErrorContains(t, node.Start(), "already running")
	require.NoError(t, os.Mkdir(node.DataDirectory, 0o755))
	require.ErrorContains(t, node.Wipe(), "it is running")

	waitForListener(t, node.KafkaAddress, true)
	require.NoError(t, node.Restart())
	waitForListener(t, node.KafkaAddress, true)
	node.Kill()
	exitStatus, err := node.WaitForExit(t.Context())
	require.NoError(t, err)
	require.Equal(t, -1, exitStatus)

	require.NoError(t, node.Wipe())
	require.NoDirExists(t, node.DataDirectory)
	require.ErrorContains(t, node.CheckRunning(), "zone=\"\"\nzone=\"\"")
	require.Equal(t, 1, CountStoredNodes(cluster.Directory))

	require.NoError(t, node.Start())
	require.NoError(t, cluster.Close())
	require.False(t, node.IsRunning())
	require.NoDirExists(t, cluster.Directory)
}

func TestStartQuotesTheLogOfANodeThatExits(t *testing.T) {
	cluster := newTestCluster(t, Config{NodeCount: 2})
	cluster.Nodes[1].ServeArguments = []string{"--fail"}
	err := cluster.Start(t.Context())
	require.ErrorContains(t, err, "host-2 ended (exit status 3)")
	require.ErrorContains(t, err, "simulated failure")
}

func TestBusyOrInvalidPortIsNamed(t *testing.T) {
	node := newTestCluster(t, Config{NodeCount: 1}).Nodes[0]
	require.NoError(t, node.Start())
	waitForListener(t, node.KafkaAddress, true)
	_, err := New(Config{NodeCount: 1, BasePort: node.ports.FirstPort})
	require.ErrorIs(t, err, ports.ErrInUse)
	require.ErrorContains(t, err, node.KafkaAddress)

	_, err = New(Config{NodeCount: 1, BasePort: 65534})
	require.ErrorContains(t, err, "ports 65534 to 65536")
}

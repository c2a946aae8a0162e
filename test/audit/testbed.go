package audit

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/login"
	"github.com/churnlog/churnlog/test/audit/store"
	"github.com/churnlog/churnlog/test/audit/volume"
)

// clientEndpoint stands for the client libraries in the proxy network. A node's endpoint is its index.
const clientEndpoint = -1

// processorCounts are the values of GOMAXPROCS, by node index.
var processorCounts = []int{1, 4, 2, 8}

// testbed is a cluster whose nodes advertise proxies, and its object store.
type testbed struct {
	config  Config
	cluster *devcluster.Cluster
	network *proxy.Network
	store   *store.Store
	// endpoint has the Kafka proxies, and on a secured cluster the login of an admin.
	endpoint   client.Endpoint
	secretFile string
	issuer     *login.Issuer
	volumes    []volume.Volume
}

// start returns once the cluster is healthy. The caller must call close, also after an error.
func (t *testbed) start(ctx context.Context, config Config) (err error) {
	t.config, t.network, t.store = config, proxy.NewNetwork(), store.Start()
	if err := os.WriteFile(t.getPath("credentials"), []byte("aws_access_key_id = audit\naws_secret_access_key = audit\n"), 0o600); err != nil {
		return err
	}
	if config.HasACLs {
		if err := t.createSecret(ctx); err != nil {
			return err
		}
	}
	if t.cluster, err = t.newCluster("nodes", config.BasePort); err != nil {
		return err
	}
	nodes := t.cluster.Nodes
	for index, node := range nodes {
		kafkaAddress, kafkaErr := t.network.AddProxy(index, node.KafkaAddress, func(io.Reader) (int, error) { return clientEndpoint, nil })
		node.PeerProxyAddress, err = t.network.AddOpaqueProxy(index, node.PeerAddress, func(port int) (int, error) { return findDialer(nodes, node, port) })
		if config.HasVolumes {
			err = errors.Join(err, t.createVolume(node))
		}
		if err := errors.Join(kafkaErr, err, t.setClockShift(index, 0), t.installBinary(node, index, cmp.Or(config.PreviousBinaryPath, config.BinaryPath))); err != nil {
			return err
		}
		node.ServeArguments, t.endpoint.Brokers = []string{"--kafka-advertise", kafkaAddress}, append(t.endpoint.Brokers, kafkaAddress)
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if err := t.cluster.Start(ctx); err != nil || !config.HasACLs {
		return err
	}
	t.endpoint, err = t.createUser(ctx, "operator", "admin")
	return err
}

func (t *testbed) getPath(elements ...string) string {
	return filepath.Join(t.config.OutputDirectory, filepath.Join(elements...))
}

func (t *testbed) newCluster(name string, basePort int) (*devcluster.Cluster, error) {
	return devcluster.New(devcluster.Config{
		Directory: t.getPath(name), NodeCount: t.config.NodeCount, BasePort: basePort, SecretFile: t.secretFile,
		ServeArguments: []string{"--dead-node-timeout", "5s", "--removal-grace", "3s"},
	})
}

func (t *testbed) createSecret(ctx context.Context) (err error) {
	if t.issuer, err = login.Start(); err != nil {
		return err
	}
	if err := os.WriteFile(t.getPath("client-ca.pem"), t.issuer.EncodeAuthority(), 0o600); err != nil {
		return err
	}
	t.secretFile, t.endpoint.CAFile = t.getPath("secret"), t.getPath("ca.pem")
	if err := os.WriteFile(t.secretFile, []byte(rand.Text()+rand.Text()), 0o600); err != nil {
		return err
	}
	certificate, err := t.runProgram(ctx, "secret", "export-ca", t.secretFile)
	return errors.Join(err, os.WriteFile(t.endpoint.CAFile, certificate, 0o600))
}

func (t *testbed) createUser(ctx context.Context, name, role string) (client.Endpoint, error) {
	password, err := t.runCommandOn(ctx, t.cluster, "user", "create", name, "--role", role)
	endpoint := t.endpoint
	endpoint.User, endpoint.Password = name, strings.TrimSpace(string(password))
	return endpoint, err
}

// installBinary applies from the node's next start on. The launcher uses variables, because a previous release refuses unknown flags.
func (t *testbed) installBinary(node *devcluster.Node, index int, binaryPath string) error {
	node.BinaryPath = t.getPath(fmt.Sprint("launcher-", index, "-", binaryPath == t.config.BinaryPath))
	if _, err := os.Stat(node.BinaryPath); err == nil {
		return nil
	}
	variables := fmt.Sprintf("GOMAXPROCS=%d GORACE=halt_on_error=1 AUDIT_CLOCK_FILE='%s' CHURNLOG_REMOTE_CREDENTIALS_FILE='%s' CHURNLOG_ZONE=%s",
		processorCounts[index%len(processorCounts)], t.getClockPath(index), t.getPath("credentials"), t.config.getZone(index))
	if t.issuer != nil {
		variables += fmt.Sprintf(" CHURNLOG_CLIENT_CA_FILE='%s' CHURNLOG_OAUTH_KEY_SET=%s CHURNLOG_OAUTH_ISSUER=%s CHURNLOG_OAUTH_AUDIENCE=%s",
			t.getPath("client-ca.pem"), t.issuer.URL, login.Name, login.Audience)
	}
	script := fmt.Sprintf("#!/bin/sh\n%s exec '%s' \"$@\"\n", variables, binaryPath)
	// A file that this process had open for writing could still be open in a concurrent child, and then not be executed.
	command := exec.Command("sh", "-c", `cat >"$0" && chmod +x "$0"`, node.BinaryPath)
	command.Stdin = strings.NewReader(script)
	return command.Run()
}

func (t *testbed) runProgram(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, t.config.BinaryPath, arguments...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		const maxTailBytes = 1500
		text := append(output, errorOutput.Bytes()...) //nolint:gocritic // output is not used again.
		return nil, fmt.Errorf("churnlog %s: %w\n%s", strings.Join(arguments, " "), err, text[max(0, len(text)-maxTailBytes):])
	}
	return output, nil
}

func (t *testbed) runCommandOn(ctx context.Context, cluster *devcluster.Cluster, arguments ...string) ([]byte, error) {
	arguments = append(arguments, "--timeout", operationTimeout.String(), "--admin", strings.Join(cluster.ListAdminAddresses(), ","))
	if t.secretFile != "" {
		arguments = append(arguments, "--secret-file", t.secretFile)
	}
	return t.runProgram(ctx, arguments...)
}

func (t *testbed) runCommands(ctx context.Context, lines ...string) error {
	return t.runCommandsOn(ctx, t.cluster, lines...)
}

// runCommandsOn runs churnlog with the words of each line, until one fails.
func (t *testbed) runCommandsOn(ctx context.Context, cluster *devcluster.Cluster, lines ...string) error {
	for _, line := range lines {
		if _, err := t.runCommandOn(ctx, cluster, strings.Fields(line)...); err != nil {
			return err
		}
	}
	return nil
}

// saveStatus stores what helps to explain a failed operation.
func (t *testbed) saveStatus(ctx context.Context) {
	output, err := t.runCommandOn(ctx, t.cluster, "status", "--allow-stale", "--json")
	_ = os.WriteFile(t.getPath("status.json"), fmt.Appendf(output, "\n%v\n", err), 0o644) // the violation is already recorded
}

// close can be repeated.
func (t *testbed) close() {
	if t.cluster != nil {
		_ = t.cluster.Close() // fails only for a temporary directory
	}
	t.network.Close()
	t.store.Close()
	if t.issuer != nil {
		t.issuer.Close()
	}
	for _, mounted := range t.volumes {
		_ = callWithTimeout(mounted.Unmount) // otherwise the deletion of the output directory reports it
	}
	t.cluster, t.volumes = nil, nil
}

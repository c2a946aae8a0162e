//go:build clients

package clients

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/ports"
)

var kafkaDirectory = flag.String("kafka-dir", "../../bin/kafka/libs", "directory of the jars of Apache Kafka")

// connectFixture runs programs of Apache Kafka beside a secured cluster.
type connectFixture struct {
	*testbed
	t   *testing.T
	ctx context.Context
	// javaCommand lacks the main class.
	javaCommand string
}

func newConnectFixture(t *testing.T) *connectFixture {
	t.Parallel()
	testbed, err := startTestbed(t.Context(), newTestConfig(t, "SCRAM-SHA-512"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	ctx, cancel := context.WithTimeout(t.Context(), 4*stepTimeout)
	t.Cleanup(cancel)
	libraryDirectory, err := filepath.Abs(*kafkaDirectory)
	require.NoError(t, err)
	return &connectFixture{testbed: testbed, t: t, ctx: ctx, javaCommand: fmt.Sprintf(
		"java -Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData -Djava.io.tmpdir=. -cp '%s/*'", libraryDirectory)}
}

func (f *connectFixture) getPath(name string) string {
	return filepath.Join(f.config.OutputDirectory, name)
}

func (f *connectFixture) writeLines(name string, lines ...string) {
	require.NoError(f.t, os.WriteFile(f.getPath(name), []byte(strings.Join(lines, "\n")+"\n"), 0o700))
}

func (f *connectFixture) reservePorts() ports.Block {
	block, err := ports.Reserve()
	require.NoError(f.t, err)
	f.t.Cleanup(block.Release)
	return block
}

// createRestrictedUser allows everything on the resources whose names start with that of the user and a hyphen.
func (f *connectFixture) createRestrictedUser(user string, resourceTypes ...acl.ResourceType) {
	_, err := f.admin.CreateUser(f.ctx, admin.CreateUserRequest{Name: user, Role: account.RoleRestricted.String(), Password: f.login.password})
	require.NoError(f.t, err)
	for _, resourceType := range resourceTypes {
		require.NoError(f.t, f.admin.CreateACLs(f.ctx, []acl.Rule{{User: user, ResourceType: resourceType, IsPrefix: true, Name: user + "-", Operation: acl.All}}))
	}
}

func (f *connectFixture) listClientProperties(user string) []string {
	return []string{
		"bootstrap.servers=" + strings.Join(f.cluster.ListKafkaAddresses(), ","),
		"security.protocol=SASL_SSL", "ssl.truststore.type=PEM", "ssl.truststore.location=" + f.login.caFile, "sasl.mechanism=" + f.login.mechanism,
		fmt.Sprintf("sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username=%q password=%q;", user, f.login.password),
	}
}

// startScript runs script, which must end with exec, in the output directory. kill waits for its exit.
func (f *connectFixture) startScript(logName, script string, variables ...string) (kill func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	log, err := os.Create(f.getPath(logName))
	require.NoError(f.t, err)
	defer log.Close()
	command := exec.CommandContext(ctx, "setpriv", "--pdeathsig", "KILL", "bash", "-c", script)
	command.Dir, command.Stdout, command.Stderr = f.config.OutputDirectory, log, log
	command.Env = append(command.Environ(), append(variables, "PATH="+f.config.OutputDirectory+":"+os.Getenv("PATH"))...)
	require.NoError(f.t, command.Start())
	exited := make(chan struct{})
	f.drivers.Go(func() {
		defer close(exited)
		f.t.Logf("the process of %s has ended: %v", logName, command.Wait())
	})
	return func() {
		cancel()
		<-exited
	}
}

func (f *connectFixture) waitUntil(check func() error) {
	f.t.Helper()
	require.NoError(f.t, poll.WaitUntil(f.ctx, check))
}

func (f *connectFixture) rebuildNode(index int) {
	require.NoError(f.t, (&run{testbed: f.testbed}).rebuildNode(f.ctx, f.cluster.Nodes[index]))
}

func (f *connectFixture) killAndStartAllNodes() {
	for _, node := range f.cluster.Nodes {
		node.Kill()
	}
	require.NoError(f.t, f.cluster.Start(f.ctx))
}

func (f *connectFixture) putConnector(address, name, config string) error {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPut, "http://"+address+"/connectors/"+name+"/config", strings.NewReader(config))
	require.NoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		err = errors.New(response.Status)
	}
	return errors.Join(err, response.Body.Close())
}

// removeDuplicates keeps the first occurrence of each value.
func removeDuplicates(values []string) []string {
	isPresent := map[string]bool{}
	return slices.DeleteFunc(slices.Clone(values), func(value string) bool {
		isDuplicate := isPresent[value]
		isPresent[value] = true
		return isDuplicate
	})
}

func TestConnectCopiesAFileWithoutAdmin(t *testing.T) {
	require.DirExists(t, *kafkaDirectory, "run `make install-clients`")
	f, user := newConnectFixture(t), "connect"
	f.createRestrictedUser(user, acl.Topic, acl.Group)
	restAddress := f.reservePorts().AdminAddress
	properties := []string{
		"listeners=http://" + restAddress, "group.id=connect-workers", "plugin.discovery=service_load", "scheduled.rebalance.max.delay.ms=0",
		"key.converter=org.apache.kafka.connect.storage.StringConverter", "value.converter=org.apache.kafka.connect.storage.StringConverter",
		"config.storage.topic=connect-configs", "offset.storage.topic=connect-offsets", "status.storage.topic=connect-statuses",
		"offset.flush.interval.ms=1000", "consumer.session.timeout.ms=10000",
	}
	for _, property := range f.listClientProperties(user) {
		properties = append(properties, property, "producer."+property, "consumer."+property)
	}
	f.writeLines("worker.properties", properties...)
	input, err := os.Create(f.getPath("input"))
	require.NoError(t, err)
	defer input.Close()
	workerScript := "exec " + f.javaCommand + " org.apache.kafka.connect.cli.ConnectDistributed worker.properties"
	killWorker := f.startScript("worker-1.log", workerScript)
	f.waitUntil(func() error {
		return errors.Join(
			f.putConnector(restAddress, "source", `{"connector.class":"FileStreamSource","file":"input","topic":"connect-lines"}`),
			f.putConnector(restAddress, "sink", `{"connector.class":"FileStreamSink","file":"output","topics":"connect-lines"}`))
	})

	var expected []string
	appendLines := func() {
		for range 500 {
			expected = append(expected, fmt.Sprint(len(expected)))
			_, err := fmt.Fprintln(input, expected[len(expected)-1])
			require.NoError(t, err)
		}
	}
	for _, disturb := range []func(){
		func() {},
		func() { f.rebuildNode(0) },
		f.killAndStartAllNodes,
		func() { // the new worker finds the connectors and their offsets in the compacted topics
			killWorker()
			f.rebuildNode(1)
			f.startScript("worker-2.log", workerScript)
		},
	} {
		appendLines()
		disturb()
		appendLines()
		f.waitUntil(func() error {
			output, err := os.ReadFile(f.getPath("output"))
			if actual := removeDuplicates(strings.Fields(string(output))); !slices.Equal(expected, actual) {
				err = errors.Join(err, fmt.Errorf("expected %d lines in order, actual %d", len(expected), len(actual)))
			}
			return err
		})
	}
	output, err := os.ReadFile(f.getPath("output"))
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count("\n"+string(output), "\n0\n"), "a connector lost its offset")
}

package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func readTextFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// securedCluster has the topic "events". Each node has its own copy of secretFile, and
// all log to logPath.
type securedCluster struct {
	nodes               []*nodetest.Node
	secretFile, logPath string
}

func newNodeShell(t *testing.T, n *nodetest.Node, secretFile string) testShell {
	shell := newTestShell(t, n.AdminListenAddress)
	shell.environment["CHURNLOG_BROKERS"], shell.environment["CHURNLOG_SECRET_FILE"] = n.KafkaListenAddress, secretFile
	return shell
}

func startSecuredCluster(t *testing.T, nodeCount int) securedCluster {
	c := securedCluster{secretFile: filepath.Join(t.TempDir(), "secret"), logPath: filepath.Join(t.TempDir(), "log")}
	newTestShell(t, "").requireExit(exitSuccess, "secret generate "+c.secretFile)
	logFile, err := os.Create(c.logPath)
	require.NoError(t, err)
	t.Cleanup(func() { logFile.Close() })
	for index := range nodeCount {
		config := nodetest.NewConfig(t, fmt.Sprint("host-", index))
		config.SecretFile = authtest.WriteFile(t, []byte(readTextFile(t, c.secretFile)))
		config.Logger = slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug}))
		if index > 0 {
			config.JoinAddresses = []string{c.nodes[0].PeerListenAddress}
		}
		n := nodetest.StartNode(t, config)
		if c.nodes = append(c.nodes, n); index == 0 {
			newNodeShell(t, n, c.secretFile).requireExit(exitSuccess, "init")
		}
		require.NoError(t, n.NewClient().WaitUntilReady(nodetest.NewContext(t), n.AdminListenAddress))
	}
	shell := newNodeShell(t, c.nodes[0], c.secretFile)
	shell.requireExit(exitSuccess, "topic create events --partitions 3")
	shell.requireExit(exitSuccess, "status --wait-healthy")
	return c
}

func TestGeneratedSecretIsPrivateAndNeverOverwritten(t *testing.T) {
	shell, path := newTestShell(t, ""), filepath.Join(t.TempDir(), "secret")
	shell.requireExit(exitSuccess, "secret generate "+path)
	expectedCA := shell.requireExit(exitSuccess, "secret export-ca "+path).stdout
	require.Contains(t, shell.requireExit(exitFailure, "secret generate "+path).stderr, "is not overwritten")
	require.Equal(t, expectedCA, shell.requireExit(exitSuccess, "secret export-ca --secret-file "+path).stdout)
	shell.requireExit(exitSuccess, "secret rotate prepare "+path)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestEveryClientCommandTakesCredentials(t *testing.T) {
	for commands := newRootCommand().Commands(); len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if flags := commands[0].Flags(); flags.Lookup("admin") != nil || flags.Lookup("brokers") != nil {
			require.NotNil(t, flags.Lookup("password-file"), commands[0].CommandPath())
		}
	}
}

func TestWrongCredentialsFailWithoutRetryAndNameTheFlag(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 1)
	secured, plaintext := newNodeShell(t, c.nodes[0], ""), newNodeShell(t, nodetest.StartCluster(t, 1)[0], "")
	for _, test := range []struct {
		shell                  testShell
		flags, expectedMessage string
	}{
		{secured, "", "The cluster is secured. Add --secret-file"},
		{secured, "--secret-file " + authtest.GenerateSecretFile(t), "Check that --secret-file"},
		{secured, "--secret-file " + authtest.WriteFile(t, []byte("short\n")), "the secret has 5 bytes"},
		{secured, "--user absent --password 12345678", "--ca-file with --user"},
		{secured, "--user absent --password 12345678 --ca-file " + authtest.ExportCAFile(t, c.secretFile), "Check --user and --password-file"},
		{plaintext, "--secret-file " + c.secretFile, "Omit --secret-file"},
	} {
		for _, command := range []string{"status", "append events", "read events", "bench"} {
			stderr := test.shell.requireExit(exitFailure, command+" --timeout 1h "+test.flags).stderr
			require.Contains(t, stderr, test.expectedMessage, command)
			require.NotRegexp(t, "timed out|interrupted", stderr, command)
		}
	}
	require.Contains(t, plaintext.requireExit(exitFailure, "user create alice --role read").stderr, "without --secret-file")
	require.Contains(t, secured.requireExit(exitUsage, "user create alice --role read --password 12345678").stderr, "--new-password-file")
}

func TestBenchNeedsTheRoleAdminOnlyForANewTopic(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 1)
	shell := newNodeShell(t, c.nodes[0], c.secretFile)
	password := shell.requireExit(exitSuccess, "user create alice --role write").stdout
	commandLine := fmt.Sprintf("bench --rate 100 --warm-up 0 --duration 100ms --producers 1 --readers 1 --user alice --password %s --ca-file %s --topic ",
		password, authtest.ExportCAFile(t, c.secretFile))
	shell.requireExit(exitSuccess, commandLine+"events")
	require.Contains(t, shell.requireExit(exitFailure, commandLine+"absent").stderr, "requires the role admin")
}

// logInAsNewReader creates the user "alice", and gives her credentials to the shell user.
func logInAsNewReader(t *testing.T, operator, user testShell) (password string) {
	password = strings.TrimSpace(operator.requireExit(exitSuccess, "user create alice --role Read").stdout)
	user.environment["CHURNLOG_USER"], user.environment["CHURNLOG_PASSWORD"] = "alice", password
	user.environment["CHURNLOG_CA_FILE"] = authtest.WriteFile(t, []byte(operator.requireExit(exitSuccess, "secret export-ca").stdout))
	return password
}

func TestUserListsQuotasWithoutTheRightToListUsers(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 1)
	operator, user := newNodeShell(t, c.nodes[0], c.secretFile), newNodeShell(t, c.nodes[0], "")
	logInAsNewReader(t, operator, user)
	operator.requireExit(exitSuccess, "acl create alice --operation describe-configs --cluster")
	user.requireExit(exitFailure, "user list")
	user.requireExit(exitSuccess, "quota list alice")
}

func TestUserWorksThroughAnyNodeUntilDeletedAndNoSecretIsLogged(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 2)
	operator, user := newNodeShell(t, c.nodes[0], c.secretFile), newNodeShell(t, c.nodes[1], "")
	password := logInAsNewReader(t, operator, user)
	user.requireExit(exitSuccess, "read events")
	user.requireExit(exitSuccess, "status")
	require.Contains(t, user.requireExit(exitFailure, "topic delete events --yes").stderr, `user "alice" has the role read`)
	for _, command := range []string{"status", "read events"} {
		user.requireExit(exitFailure, command+" --password "+password+"x")
		user.requireExit(exitFailure, command+" --user "+password)
	}

	passwordFile := authtest.WriteFile(t, []byte("\ufeff"+password+"\r\n"))
	require.NotContains(t, operator.requireExit(exitSuccess, "user create alice --role read --json --new-password-file "+passwordFile).stdout, password)
	require.Contains(t, operator.requireExit(exitFailure, "user create alice --role read").stderr, "already exists")
	require.Equal(t, "NAME   ROLE\nalice  read\n", operator.requireExit(exitSuccess, "user list").stdout)
	user.requireExit(exitSuccess, "status --password-file "+passwordFile)
	newNodeShell(t, c.nodes[1], c.secretFile).requireExit(exitSuccess, "user delete alice")
	require.Contains(t, user.requireExit(exitFailure, "status").stderr, "wrong user name or password")
	require.Contains(t, operator.requireExit(exitFailure, "user delete alice").stderr, "user not found")

	log := readTextFile(t, c.logPath)
	require.Contains(t, log, "refused an admin request")
	require.Contains(t, log, "authentication failed")
	_, derivedPassword := c.nodes[0].LoadCredentials().GetLogin()
	for _, secret := range []string{password, derivedPassword, strings.Split(readTextFile(t, c.secretFile), "\n")[1]} {
		require.NotContains(t, log, secret)
	}
}

// sendRequests appends a record and reads the node's state, over new connections.
func sendRequests(ctx context.Context, n *nodetest.Node, config admin.ClientConfig) error {
	client := admin.NewClient(config)
	defer client.Close()
	if _, err := client.GetLocalReplicas(ctx, n.AdminListenAddress); err != nil {
		return err
	}
	producer, err := kgo.NewClient(append(config.Credentials.ListKafkaOptions(), kgo.SeedBrokers(n.KafkaListenAddress))...)
	if err != nil {
		return err
	}
	defer producer.Close()
	return producer.ProduceSync(ctx, &kgo.Record{Topic: "events", Value: []byte("value")}).FirstErr()
}

func TestSecretRotatesWithoutFailedRequest(t *testing.T) {
	t.Parallel()
	ctx, c := nodetest.NewContext(t), startSecuredCluster(t, 2)
	shell, oldSecretFile := newNodeShell(t, c.nodes[0], c.secretFile), authtest.WriteFile(t, []byte(readTextFile(t, c.secretFile)))
	loadCtx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var load errgroup.Group
	recordCounts := make([]int, len(c.nodes))
	for index, n := range c.nodes {
		// The file of the other node is by turns ahead of and behind that of n.
		config := admin.ClientConfig{Credentials: c.nodes[1-index].LoadCredentials()}
		load.Go(func() (err error) {
			for ; err == nil && loadCtx.Err() == nil; recordCounts[index]++ {
				err = sendRequests(ctx, n, config)
			}
			return err
		})
	}
	for _, step := range []string{"prepare", "activate", "finish"} {
		shell.requireExit(exitSuccess, "secret rotate "+step)
		for _, n := range c.nodes {
			shell.requireExit(exitFailure, "secret check --timeout 100ms")
			require.NoError(t, os.WriteFile(n.SecretFile, []byte(readTextFile(t, c.secretFile)), 0o600))
		}
		shell.requireExit(exitSuccess, "secret check")
	}
	stopLoad()
	require.NoError(t, load.Wait())
	require.Equal(t, recordCounts[0]+recordCounts[1], strings.Count(shell.requireExit(exitSuccess, "read events").stdout, "value\n"))
	for _, command := range []string{"status", "read events"} {
		require.Contains(t, shell.requireExit(exitFailure, command+" --secret-file "+oldSecretFile).stderr, "not trusted")
	}
}

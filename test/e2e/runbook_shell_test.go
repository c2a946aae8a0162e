package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// mockProgram posts its name and arguments to a port of 127.0.0.1, prints the response, and fails on an HTTP error.
const mockProgram = `#!/usr/bin/env bash
set -e
body="$*"
exec 3<>/dev/tcp/127.0.0.1/%d
printf 'POST /%%s HTTP/1.0\r\nContent-Length: %%d\r\n\r\n%%s' "${0##*/}" "${#body}" "$body" >&3
read -r _ status _ <&3
while read -r header && [ "$header" != $'\r' ]; do :; done <&3
cat <&3
[ "$status" = 200 ]
`

// runbookShell runs the command blocks of the manual, unchanged, against a secured cluster
// under load. A script finds the real binary in its PATH, and the cluster in CHURNLOG_ADMIN,
// CHURNLOG_BROKERS and CHURNLOG_SECRET_FILE. Programs that act on machines are mocks.
type runbookShell struct {
	*loadedCluster
	// directory is the default working directory of scripts.
	directory string
	// remoteCommands has the effect of each command line that a script may pass to ssh.
	remoteCommands map[string]func(*devcluster.Node) error

	machineLocks  sync.Map // a *sync.Mutex for each host name
	mockDirectory string
	mockRoutes    *http.ServeMux
	mockPort      int
}

// startRunbookShell starts a cluster with 12 partitions of 3 replicas. configure, if
// not nil, is called with each node before its first start.
func startRunbookShell(t *testing.T, nodeCount int, configure func(index int, node *devcluster.Node)) *runbookShell {
	s := &runbookShell{
		loadedCluster: startClusterWith(t, clusterLayout{
			nodeCount: nodeCount, partitionCount: 12, replicaCount: 3,
			secretFile: authtest.GenerateSecretFile(t), configure: configure,
		}),
		directory:      t.TempDir(),
		remoteCommands: newRemoteCommands(),
		mockDirectory:  t.TempDir(),
		mockRoutes:     http.NewServeMux(),
	}
	server := httptest.NewServer(s.mockRoutes)
	t.Cleanup(server.Close)
	s.mockPort = server.Listener.Addr().(*net.TCPAddr).Port
	s.addMockProgram("ssh", s.runRemoteCommand)
	return s
}

// addMockProgram puts a program into the PATH of scripts. Like a remote command, a call of
// run continues if its script is interrupted.
func (s *runbookShell) addMockProgram(name string, run func(arguments []string) error) {
	s.mockRoutes.HandleFunc("POST /"+name, func(writer http.ResponseWriter, request *http.Request) {
		arguments, err := io.ReadAll(request.Body)
		if err == nil {
			err = run(strings.Fields(string(arguments)))
		}
		if err != nil {
			http.Error(writer, fmt.Sprintf("%s %s: %v", name, arguments, err), http.StatusInternalServerError)
		}
	})
	writeScript(s.t, filepath.Join(s.mockDirectory, name), fmt.Sprintf(mockProgram, s.mockPort))
}

// requireScript runs script in s.directory, with further variables as NAME=VALUE. It
// requires that every command succeeds, and returns standard output and error.
func (s *runbookShell) requireScript(script string, variables ...string) string {
	s.t.Helper()
	output, err := s.runScript(s.ctx, s.directory, script, variables...)
	require.NoError(s.t, err, "script:\n%s\noutput:\n%s", script, output)
	return output
}

// runScript stops at the first command that fails. The end of ctx kills the script and its children.
func (s *runbookShell) runScript(ctx context.Context, directory, script string, variables ...string) (output string, err error) {
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	command.Dir = directory
	command.Env = append([]string{
		"PATH=" + strings.Join([]string{s.mockDirectory, filepath.Dir(binaryPath), os.Getenv("PATH"), fallbackDirectory}, ":"),
		"CHURNLOG_ADMIN=" + strings.Join(s.ListAdminAddresses(), ","),
		"CHURNLOG_BROKERS=" + strings.Join(s.ListKafkaAddresses(), ","),
		"CHURNLOG_SECRET_FILE=" + s.secretFile,
	}, variables...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	combined, err := command.CombinedOutput()
	return string(combined), err
}

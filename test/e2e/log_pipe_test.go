package e2e

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestNodeServesAndExitsWhileItsLogIsClosedOrFull(t *testing.T) {
	t.Parallel()
	for name, breakPipe := range map[string]func(t *testing.T, reader, writer *os.File){
		"closed": func(t *testing.T, reader, _ *os.File) { require.NoError(t, reader.Close()) },
		"full": func(t *testing.T, _, writer *os.File) {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
			_, err := writer.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			breakPipe(t, reader, writer)

			ctx, config := nodetest.NewContext(t), nodetest.NewConfig(t, "host-1")
			process := exec.CommandContext(ctx, binaryPath, "serve", "--name", config.Name,
				"--data-dir", config.DataDirectory, "--runtime-dir", config.RuntimeDirectory,
				"--kafka-listen", config.KafkaListenAddress, "--peer-listen", config.PeerListenAddress, "--admin-listen", config.AdminListenAddress)
			process.Stderr = writer
			require.NoError(t, process.Start())
			client := nodetest.NewClient(t, config.AdminListenAddress)
			_, err = client.Init(ctx)
			require.NoError(t, err)
			require.NoError(t, process.Process.Signal(syscall.SIGHUP))
			_, err = client.WaitForCondition(ctx, admin.Healthy)
			require.NoError(t, err)
			require.NoError(t, process.Process.Signal(syscall.SIGTERM))
			require.NoError(t, process.Wait())
		})
	}
}

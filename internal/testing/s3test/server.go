// Package s3test runs real S3 servers on loopback, and a proxy that delays and damages their responses.
package s3test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/ports"
)

// Every Server has this bucket and this user.
const (
	Bucket    = "churnlog"
	Region    = "us-east-1"
	AccessKey = "test-access-key"
	SecretKey = "test-secret-key"
)

// ProgramVariable names the environment variable that selects the server: weed, the default, or minio. It must be on the PATH.
const ProgramVariable = "CHURNLOG_TEST_S3_PROGRAM"

const startTimeout = 2 * time.Minute

// Server is a running S3 service.
type Server struct {
	Endpoint string
	// CredentialsFile has AccessKey and SecretKey.
	CredentialsFile string
}

// StartServer returns a Server that accepts writes, and that stops with the test. That takes seconds, so subtests should share it.
func StartServer(t testing.TB) Server {
	block, err := ports.Reserve()
	require.NoError(t, err)
	t.Cleanup(block.Release)
	directory := t.TempDir()
	command := newSeaweedFSCommand(t, directory, block.FirstPort)
	if os.Getenv(ProgramVariable) == "minio" {
		command = newMinIOCommand(directory, block.FirstPort)
	}
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	command.Dir, command.Stdout, command.Stderr = directory, log, log
	require.NoError(t, command.Start(), "`make test-s3` installs the server")
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		_ = command.Wait() // reports the signal
	})
	address := fmt.Sprint("127.0.0.1:", block.FirstPort)
	if err := waitForFirstWrite(t.Context(), address); err != nil {
		output, _ := os.ReadFile(log.Name())
		t.Fatalf("start %s: %v\n%s", command.Path, err, output)
	}
	return Server{Endpoint: "http://" + address, CredentialsFile: WriteCredentialsFile(t, AccessKey, SecretKey)}
}

// GetLocation returns the Location of prefix in Bucket.
func (s Server) GetLocation(prefix string) objectstore.Location {
	return objectstore.Location{URL: "s3://" + Bucket + "/" + prefix, Endpoint: s.Endpoint, Region: Region}
}

// WriteCredentialsFile returns the path of a new credentials file.
func WriteCredentialsFile(t testing.TB, accessKey, secretKey string) string {
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "aws_access_key_id = %s\naws_secret_access_key = %s\n", accessKey, secretKey), 0o600))
	return path
}

func newSeaweedFSCommand(t testing.TB, directory string, firstPort int) *exec.Cmd {
	configPath := filepath.Join(t.TempDir(), "s3.json")
	config := fmt.Appendf(nil, `{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, AccessKey, SecretKey)
	require.NoError(t, os.WriteFile(configPath, config, 0o600))
	arguments := []string{
		"server", "-s3", "-dir=" + directory, "-s3.config=" + configPath, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1",
		"-master.telemetry=false", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=64MiB",
	}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, firstPort+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, firstPort+2*index+1))
	}
	return exec.Command("weed", arguments...)
}

func newMinIOCommand(directory string, port int) *exec.Cmd {
	command := exec.Command("minio", "server", "--quiet", "--address", fmt.Sprint("127.0.0.1:", port), directory)
	command.Env = []string{"HOME=" + directory, "MINIO_ROOT_USER=" + AccessKey, "MINIO_ROOT_PASSWORD=" + SecretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off"}
	return command
}

// waitForFirstWrite creates Bucket. SeaweedFS answers some seconds before it has a volume. It creates the other
// volumes only 15 s after its start, and blocks the second write until then, which exceeds the timeout of a node's request.
func waitForFirstWrite(ctx context.Context, address string) error {
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: Region, MaxRetries: 1})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return poll.WaitUntil(ctx, func() error {
		if err := client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}); err != nil && !strings.HasPrefix(minio.ToErrorResponse(err).Code, "BucketAlready") {
			return err
		}
		for range 2 {
			if _, err := client.PutObject(ctx, Bucket, "first-write", strings.NewReader("x"), 1, minio.PutObjectOptions{}); err != nil {
				return err
			}
		}
		return nil
	})
}

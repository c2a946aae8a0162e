// Package e2e tests the churnlog binary: real processes, sockets, disks and Kafka clients.
package e2e

import (
	"context"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	// The import invalidates cached test results when the binary's code changes.
	_ "github.com/churnlog/churnlog/internal/cli"
)

// testTimeout only turns a hang into a failure. No test asserts a speed.
const testTimeout = 10 * time.Minute

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "churnlog-e2e-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "churnlog")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/churnlog").CombinedOutput(); err != nil {
		log.Panicf("build churnlog: %v\n%s", err, output)
	}
	m.Run()
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

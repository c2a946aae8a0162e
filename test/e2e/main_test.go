// Package e2e tests the churnlog binary: real processes, sockets, disks and Kafka clients.
package e2e

import (
	"context"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	gojq "github.com/itchyny/gojq/cli"

	// The import invalidates cached test results when the binary's code changes.
	_ "github.com/churnlog/churnlog/internal/cli"
)

// testTimeout only turns a hang into a failure. No test asserts a speed.
const testTimeout = 10 * time.Minute

var (
	binaryPath string
	// fallbackDirectory ends the PATH of runbook scripts. Its jq runs gojq, so the tests need no installed jq.
	fallbackDirectory string
)

func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == "jq" {
		os.Exit(gojq.Run())
	}
	directory, err := os.MkdirTemp("", "churnlog-e2e-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "churnlog")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/churnlog").CombinedOutput(); err != nil {
		log.Panicf("build churnlog: %v\n%s", err, output)
	}
	fallbackDirectory = filepath.Join(directory, "fallback")
	testBinaryPath, err := os.Executable()
	if err = errors.Join(err, os.Mkdir(fallbackDirectory, 0o700), os.Symlink(testBinaryPath, filepath.Join(fallbackDirectory, "jq"))); err != nil {
		log.Panicf("link jq: %v", err)
	}
	m.Run()
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

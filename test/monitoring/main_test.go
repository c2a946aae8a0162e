// Package monitoring tests the dashboard in headless Chromium, and the files of
// deploy/prometheus and deploy/grafana with a real Prometheus. It needs chromium,
// prometheus and promtool on PATH. It is a module of its own, so that the browser's driver
// is no dependency of churnlog.
package monitoring

import (
	"context"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// testTimeout only turns a hang into a failure. No test asserts a speed.
const testTimeout = 5 * time.Minute

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "churnlog-monitoring-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "churnlog")
	if output, err := exec.Command("go", "build", "-C", "../..", "-o", binaryPath, "./cmd/churnlog").CombinedOutput(); err != nil {
		log.Panicf("build churnlog: %v\n%s", err, output)
	}
	m.Run()
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// Command churnlog runs and operates a replicated log. docs/cli.md describes its commands.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/churnlog/churnlog/internal/cli"
)

func main() {
	// The handler stays until the process ends. Otherwise a late SIGTERM would replace the exit status.
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful exit. A SIGINT after it ends the process at once.
	context.AfterFunc(ctx, func() { signal.Reset(os.Interrupt) })
	exitStatus := cli.Run(ctx, cli.Process{
		Arguments: os.Args[1:],
		Getenv:    os.Getenv,
		Stdin:     os.Stdin,
		Stdout:    os.Stdout,
		Stderr:    os.Stderr,
	})
	os.Exit(exitStatus)
}

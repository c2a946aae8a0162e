package node

import (
	"os"
	"runtime/debug"
	"syscall"
)

// AbortOnCrash makes a panic or a fatal runtime error end the process with SIGABRT. Go's
// default is exit status 2, which means a usage error, and which systemd does not restart.
//
// Only GOTRACEBACK=crash permits a core dump. It would hold the secret, and the sockets
// would stay open while it is written, which delays the elections.
func AbortOnCrash() {
	if os.Getenv("GOTRACEBACK") != "crash" {
		_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) // lowering a limit cannot fail
		debug.SetTraceback("crash")
	}
}

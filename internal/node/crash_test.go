package node

import (
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPanicAndFatalErrorAbortTheProcess(t *testing.T) {
	const crashVariable = "CHURNLOG_TEST_CRASH"
	crashes := map[string]func(){
		"panic: test": func() { panic("test") },
		"fatal error: sync: unlock of unlocked mutex": new(sync.Mutex).Unlock,
	}
	if crash := crashes[os.Getenv(crashVariable)]; crash != nil {
		AbortOnCrash()
		crash()
	}
	for expectedMessage := range crashes {
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = []string{crashVariable + "=" + expectedMessage}
		output, err := child.CombinedOutput()
		require.ErrorContains(t, err, "signal: abort")
		require.Contains(t, string(output), expectedMessage)
	}
}

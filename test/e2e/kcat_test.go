//go:build clients

package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientKcatAppendsToAndReadsFromDev(t *testing.T) {
	ctx := newTestContext(t)
	kafkaAddress := startDev(ctx, t)
	runKcat := func(input []string, arguments ...string) []string {
		command := exec.CommandContext(ctx, "kcat", append([]string{"-b", kafkaAddress, "-t", topicName}, arguments...)...)
		command.Stdin, command.Stderr = strings.NewReader(strings.Join(input, "\n")+"\n"), t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		return strings.Fields(string(output))
	}
	var expected []string
	for _, codec := range []string{"none", "gzip", "snappy", "lz4", "zstd"} {
		for _, idempotence := range []string{"enable.idempotence=false", "enable.idempotence=true"} {
			values := newCompressibleValues(codec + "," + idempotence)
			runKcat(values, "-P", "-z", codec, "-X", idempotence)
			expected = append(expected, values...)
		}
	}
	require.ElementsMatch(t, expected, runKcat(nil, "-C", "-e", "-q", "-X", "check.crcs=true"))
}

package cli

import (
	"context"
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestUnansweredBrokerRequestIsRepeatedBeforeTheTimeout(t *testing.T) {
	t.Parallel()
	command := &cobra.Command{}
	command.SetContext(t.Context())
	command.SetErr(io.Discard)
	options, attemptCount := brokerOptions{timeout: nodetest.Timeout}, 0
	require.NoError(t, options.retryRequest(command, func(ctx context.Context) error {
		if attemptCount++; attemptCount == 1 {
			<-ctx.Done()
		}
		return ctx.Err()
	}))
	require.Equal(t, 2, attemptCount)
}

package auth

import (
	"context"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const timePollInterval = 10 * time.Millisecond

// ErrUnknownTime replaces a decision on the dates of a token or a certificate while the node's clock may be wrong.
var ErrUnknownTime = errcode.NewRetryable("unknown_time", "the node does not know the cluster time, so it cannot confirm the dates of the token or certificate")

// waitForTime keeps a slow clock from accepting expired credentials while KeyringConfig.IsTimePending holds.
func (k *Keyring) waitForTime(ctx context.Context) error {
	deadline := time.Now().Add(loginTimeout)
	for k.config.IsTimePending != nil && k.config.IsTimePending() {
		if time.Now().After(deadline) || !wakeup.Sleep(ctx, timePollInterval) {
			return ErrUnknownTime
		}
	}
	return nil
}

package catchup

import (
	"testing"
	"time"
)

// With a visit to the loop after each write, 100 chunks per second would be the limit.
func TestBusyLoopDoesNotLimitTheWriteRate(t *testing.T) {
	runSeeds(t, 2, func(_ *testing.T, c *testCluster) {
		c.receiver.config.MaxBytesPerSecond = 1 << 40
		c.receiver.process.SetDelay(func(queueName string) time.Duration {
			if queueName == "loop" {
				return 10 * time.Millisecond
			}
			return 0
		})
		c.addGroup(2, 1000*testChunkBytes).requirePromisedRate()
	})
}

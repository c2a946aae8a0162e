package kafka

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// runSecurityModes runs benchmark with plaintext and with TLS. connect returns a client that may do everything.
func runSecurityModes(b *testing.B, name string, config Config, benchmark func(b *testing.B, h *harness, connect func() *rawClient)) {
	b.Run("plaintext/"+name, func(b *testing.B) {
		h := newHarness(b, config)
		benchmark(b, h, h.connect)
	})
	b.Run("tls/"+name, func(b *testing.B) {
		h := newSecuredHarness(b, config)
		benchmark(b, h.harness, func() *rawClient { return h.logIn("admin") })
	})
}

// BenchmarkConnect opens connections all at once. Its memory is that of both ends. Run it
// with -benchtime 1x, because they stay open.
func BenchmarkConnect(b *testing.B) {
	getUsedBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // empties the pools
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	for _, connectionCount := range []int{500, 5_000} {
		runSecurityModes(b, fmt.Sprint("connections=", connectionCount), Config{}, func(b *testing.B, _ *harness, connect func() *rawClient) {
			initialBytes := getUsedBytes()
			for b.Loop() {
				var clients sync.WaitGroup
				for range connectionCount {
					clients.Go(func() { connect().callAPI(kmsg.NewPtrApiVersionsRequest()) })
				}
				clients.Wait()
			}
			b.ReportMetric((getUsedBytes()-initialBytes)/float64(b.N*connectionCount), "B/connection")
		})
	}
}

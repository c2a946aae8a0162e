package pacing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// tailModel is a node with 700 appends/s beside a sequential transfer. Its values are those of journal/pacing-by-the-tail.md.
type tailModel struct {
	// noise is the standard deviation of the logarithm of a service time, whose median is 1.3 ms.
	noise float64
	// At the highest rate, this fraction of the appends waits for a burst of the transfer, for up to 5 ms.
	delayedFraction float64
}

const modelReservedRate, modelMaxRate = 16e6, 160e6

// runTransfer returns the mean rate, and the p99.9 of the appends over that without a transfer.
func (model tailModel) runTransfer() (bytesPerSecond, tailRatio float64) {
	const appendCount, appendInterval = 200_000, time.Second / 700
	var meter Meter
	var limiter Limiter
	var without, with []float64
	now, random := time.Unix(1, 0), rand.New(rand.NewPCG(1, 1))
	observe := func(exceedsReservation bool) bool { return meter.ObserveTransfer(exceedsReservation, now) }
	for index := -appendCount / 100; index < appendCount; index++ {
		now = now.Add(appendInterval)
		seconds := 1.3e-3 * math.Exp(model.noise*random.NormFloat64())
		if index >= 0 {
			without = append(without, seconds)
			rate := min(max(limiter.bytesPerSecond, modelReservedRate), modelMaxRate)
			limiter.ChargeStep(int64(rate*appendInterval.Seconds()), modelReservedRate, observe, now)
			if load := rate / modelMaxRate; random.Float64() < model.delayedFraction*load {
				seconds += 5e-3 * load * random.Float64()
			}
			with, bytesPerSecond = append(with, seconds), bytesPerSecond+rate/appendCount
		}
		meter.RecordAppend(1, time.Duration(seconds*float64(time.Second)), now)
	}
	getTail := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[appendCount*999/1000] }
	return bytesPerSecond, getTail(with) / getTail(without)
}

func TestTransferYieldsToTheTailAndNotToNoise(t *testing.T) {
	_, tailRatio := tailModel{noise: 0.3, delayedFraction: 0.15}.runTransfer()
	require.Less(t, tailRatio, 1.25, "2.0 at the highest rate, which raises the mean by less than a third")
	bytesPerSecond, _ := tailModel{noise: 0.8}.runTransfer()
	require.Greater(t, bytesPerSecond, 0.7*modelMaxRate)
}

func BenchmarkTailModel(b *testing.B) {
	for _, model := range []tailModel{{0.3, 0.15}, {0.3, 0.05}, {0.3, 0}, {0.8, 0}, {1.2, 0}} {
		b.Run(fmt.Sprintf("%+v", model), func(b *testing.B) {
			for b.Loop() {
				bytesPerSecond, tailRatio := model.runTransfer()
				b.ReportMetric(bytesPerSecond/1e6, "MB/s")
				b.ReportMetric(tailRatio, "tail-ratio")
			}
		})
	}
}

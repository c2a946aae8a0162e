package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// maxTrackedLatency caps a sample's contribution to percentiles, but not to the maximum.
	maxTrackedLatency = time.Hour
	significantDigits = 3
	// timelineDigits keeps the encoding of one second near 1 kB.
	timelineDigits = 2
)

// histogram summarizes any number of latencies in constant memory.
type histogram struct {
	micros  *hdrhistogram.Histogram
	maximum time.Duration
}

func newHistogram() histogram { return newHistogramWithDigits(significantDigits) }

func newHistogramWithDigits(digitCount int) histogram {
	return histogram{micros: hdrhistogram.New(1, maxTrackedLatency.Microseconds(), digitCount)}
}

func (h *histogram) addSample(latency time.Duration) {
	h.maximum = max(h.maximum, latency)
	// RecordValue fails only for a value outside the histogram's range.
	_ = h.micros.RecordValue(min(max(latency, 0), maxTrackedLatency).Microseconds())
}

func (h *histogram) addHistogram(other histogram) {
	h.maximum = max(h.maximum, other.maximum)
	h.micros.Merge(other.micros)
}

// addEncoded adds a result of encode.
func (h *histogram) addEncoded(latency Latency) error {
	micros, err := hdrhistogram.Decode([]byte(latency.Histogram))
	if err == nil {
		h.addHistogram(histogram{micros: micros, maximum: time.Duration(latency.MaxMicros) * time.Microsecond})
	}
	return err
}

// encode returns the summary with its Histogram.
func (h *histogram) encode() Latency {
	latency := h.summarize()
	// Encode writes to memory, and fails only for another version.
	encoded, _ := h.micros.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	latency.Histogram = string(encoded)
	return latency
}

func (h *histogram) summarize() Latency {
	maxMicros := h.maximum.Microseconds()
	// A percentile is the upper edge of a bucket, which may exceed every sample.
	getPercentile := func(percentile float64) int64 { return min(h.micros.ValueAtPercentile(percentile), maxMicros) }
	return Latency{
		SampleCount: h.micros.TotalCount(),
		P50Micros:   getPercentile(50),
		P99Micros:   getPercentile(99),
		P999Micros:  getPercentile(99.9),
		MaxMicros:   maxMicros,
	}
}

package demo

import (
	"fmt"
	"strings"

	"github.com/churnlog/churnlog/internal/tool/bench"
)

// FormatFigures returns one name=number line per figure. Scripts compare commits by
// these names, so none may change, and none may be the suffix of another.
func (r *Report) FormatFigures() string {
	var figures figureList
	if count := len(r.Rebuilds); count > 0 {
		figures.addInteger("rebuild_count", int64(count))
		figures.addRebuild("min", r.summarizeRebuilds(0))
		figures.addRebuild("median", r.summarizeRebuilds(count/2))
		figures.addRebuild("max", r.summarizeRebuilds(count-1))
		figures.addInteger("change_in_progress_percent", int64(r.ChangeInProgressPercent))
	}
	for _, m := range r.listMeasurements() {
		figures.addThousandths(m.figurePrefix+"_duration_s", m.DurationMillis)
		figures.addInteger(m.figurePrefix+"_appends_per_s", m.AchievedRecordsPerSecond)
		figures.addInteger(m.figurePrefix+"_failed_sends", m.Check.FailedSendCount)
		figures.addThousandths(m.figurePrefix+"_send_lag_p999_ms", m.SendLag.P999Micros)
		figures.addLatency(m.figurePrefix+"_reader", m.AppendToReaderLatency)
		figures.addLatency(m.figurePrefix+"_append", m.AppendLatency)
	}
	if r.WithChurn != nil {
		steady, churn := r.WithoutChurn.AppendLatency, r.WithChurn.AppendLatency
		figures.addThousandths("append_p99_ratio", 1000*churn.P99Micros/max(steady.P99Micros, 1))
		figures.addThousandths("append_p999_ratio", 1000*churn.P999Micros/max(steady.P999Micros, 1))
	}
	if traffic := r.StoreTraffic; traffic != nil && traffic.UploadedBytes > 0 {
		scale := 1e9 / float64(traffic.UploadedBytes)
		figures.addInteger("store_reads_per_gb", int64(scale*float64(traffic.ReadCount)))
		figures.addInteger("store_writes_per_gb", int64(scale*float64(traffic.WriteCount)))
		figures.addInteger("store_sent_mb_per_gb", int64(scale*float64(traffic.SentBytes)/1e6))
		figures.addInteger("store_received_mb_per_gb", int64(scale*float64(traffic.ReceivedBytes)/1e6))
	}
	if r.HasPassed {
		return figures.String() + "passed=1\n"
	}
	return figures.String() + "passed=0\n"
}

type figureList struct{ strings.Builder }

func (l *figureList) addInteger(name string, value int64) { fmt.Fprintf(l, "%s=%d\n", name, value) }

func (l *figureList) addThousandths(name string, thousandths int64) {
	fmt.Fprintf(l, "%s=%.3f\n", name, float64(thousandths)/1000)
}

func (l *figureList) addRebuild(statistic string, rebuild Rebuild) {
	l.addInteger("node_"+statistic+"_bytes", rebuild.DrainedBytes)
	l.addInteger("refill_"+statistic+"_bytes", rebuild.RefilledBytes)
	l.addThousandths("drain_"+statistic+"_s", rebuild.DrainMillis)
	l.addThousandths("rejoin_"+statistic+"_s", rebuild.RejoinMillis)
	l.addThousandths("refill_"+statistic+"_s", rebuild.RefillMillis)
	l.addThousandths("rebuild_"+statistic+"_s", rebuild.TotalMillis)
}

func (l *figureList) addLatency(prefix string, latency bench.Latency) {
	if latency.SampleCount == 0 {
		return
	}
	l.addThousandths(prefix+"_p50_ms", latency.P50Micros)
	l.addThousandths(prefix+"_p99_ms", latency.P99Micros)
	l.addThousandths(prefix+"_p999_ms", latency.P999Micros)
	l.addThousandths(prefix+"_max_ms", latency.MaxMicros)
}

package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/churnlog/churnlog/internal/base/latency"
)

type sample struct {
	name, help              string
	labelNames, labelValues []string
	valueType               prometheus.ValueType
	value                   float64
}

type sampleList []sample

type number interface{ int | int64 | uint64 | float64 }

func newGauge[T number](name string, value T, help string) sample {
	return sample{name: name, help: help, valueType: prometheus.GaugeValue, value: float64(value)}
}

func newCounter[T number](name string, value T, help string) sample {
	return sample{name: name, help: help, valueType: prometheus.CounterValue, value: float64(value)}
}

func newFlag(name string, isSet bool, help string) sample {
	if isSet {
		return newGauge(name, 1, help)
	}
	return newGauge(name, 0, help)
}

func newHistogram(name string, snapshot latency.Snapshot, help string, labels prometheus.Labels) prometheus.Metric {
	description := prometheus.NewDesc(metricPrefix+name, help, nil, labels)
	return prometheus.MustNewConstHistogram(description, snapshot.Histogram.CountAll(), snapshot.SumSeconds, snapshot.Histogram.CountByDoubling())
}

func (s sample) addLabel(name, value string) sample {
	s.labelNames, s.labelValues = append(s.labelNames, name), append(s.labelValues, value)
	return s
}

func (l *sampleList) sendAll(output chan<- prometheus.Metric) {
	for _, s := range *l {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+s.name, s.help, s.labelNames, nil), s.valueType, s.value, s.labelValues...)
	}
}

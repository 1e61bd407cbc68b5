package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
)

// sampler is an unchecked prometheus.Collector that reads its values at each scrape.
type sampler func(samples)

func (sampler) Describe(chan<- *prometheus.Desc) {}

func (s sampler) Collect(metrics chan<- prometheus.Metric) { s(metrics) }

// samples receives the values of one scrape.
type samples chan<- prometheus.Metric

func (s samples) addSample(valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(namespace+"_"+name, help, nil, labels), valueType, value)
}

func (s samples) addGauge(name, help string, value float64) {
	s.addSample(prometheus.GaugeValue, name, help, value, nil)
}

func (s samples) addCounter(name, help string, value float64) {
	s.addSample(prometheus.CounterValue, name, help, value, nil)
}

// addGauges adds one series for each key of values, which is its value of label.
func (s samples) addGauges(name, help, label string, values map[string]float64) {
	for labelValue, value := range values {
		s.addSample(prometheus.GaugeValue, name, help, value, prometheus.Labels{label: labelValue})
	}
}

// addCounters is addGauges for counters.
func (s samples) addCounters(name, help, label string, values map[string]float64) {
	for labelValue, value := range values {
		s.addSample(prometheus.CounterValue, name, help, value, prometheus.Labels{label: labelValue})
	}
}

func convertBoolean(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// SelectFamilies returns the families of source that have the label "bucket" if namesBuckets is set, and otherwise the rest.
func SelectFamilies(source prometheus.Gatherer, namesBuckets bool) prometheus.Gatherer {
	return prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := source.Gather()
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
			return slices.ContainsFunc(family.GetMetric(), hasBucketLabel) != namesBuckets
		}), err
	})
}

func hasBucketLabel(series *dto.Metric) bool {
	return slices.ContainsFunc(series.GetLabel(), func(label *dto.LabelPair) bool { return label.GetName() == "bucket" })
}

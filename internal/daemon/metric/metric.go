// Package metric describes Prometheus metrics whose values are read only when
// they are scraped, so that an actor does no work to keep them.
package metric

import "github.com/prometheus/client_golang/prometheus"

// Page takes the values of one scrape.
type Page chan<- prometheus.Metric

// Gauge adds a value that may fall.
func (p Page) Gauge(name, help string, value float64, labels ...string) {
	p <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

// Flag adds a gauge that is 1 or 0.
func (p Page) Flag(name, help string, set bool, labels ...string) {
	value := 0.0
	if set {
		value = 1
	}
	p.Gauge(name, help, value, labels...)
}

// Counter adds a value that only rises.
func (p Page) Counter(name, help string, value uint64, labels ...string) {
	p <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

// Histogram adds fine buckets of seconds, of which it keeps every second bound.
// The last bucket has none.
func (p Page) Histogram(name, help string, counts []uint64, bound func(bucket int) float64, sum float64, labels ...string) {
	var total uint64
	upTo := map[float64]uint64{}
	for bucket, count := range counts {
		if total += count; bucket%2 == 1 && bucket < len(counts)-1 {
			upTo[bound(bucket)] = total
		}
	}
	p <- prometheus.MustNewConstHistogram(describe(name, help, labels), total, sum, upTo)
}

// describe takes labels as names and values, alternately.
func describe(name, help string, labels []string) *prometheus.Desc {
	pairs := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc(name, help, nil, pairs)
}

// Source writes metrics. It is called on a scraper's goroutine.
type Source interface {
	WriteMetrics(Page)
}

// Register adds a source to those that the process serves.
func Register(source Source) { prometheus.MustRegister(collector{source}) }

// collector describes nothing in advance, since a source may have nothing to say yet.
type collector struct{ Source }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(page chan<- prometheus.Metric) { c.WriteMetrics(page) }

// Package figures summarises and prints measurements.
package figures

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/pb"
)

// Quantile returns the smallest sample with at least that share of all at or
// below it, or 0 if there are none.
func Quantile(samples []float64, share float64) float64 {
	if len(samples) == 0 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(samples))
	return sorted[max(0, int(math.Ceil(share*float64(len(sorted))))-1)]
}

// Median returns 0 if there are no samples.
func Median(samples []float64) float64 {
	if len(samples) == 0 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(samples))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// Seconds prints a time to about three digits.
func Seconds(s float64) string {
	switch size := math.Abs(s); {
	case size < 0.01:
		return fmt.Sprintf("%.2f ms", s*1000)
	case size < 0.1:
		return fmt.Sprintf("%.1f ms", s*1000)
	case size < 1:
		return fmt.Sprintf("%.0f ms", s*1000)
	}
	return fmt.Sprintf("%.2f s", s)
}

// Duration is Seconds for a time.Duration.
func Duration(d time.Duration) string { return Seconds(d.Seconds()) }

// Took returns the seconds that an event says it took.
func Took(event *pb.Event) float64 { return float64(event.GetTookMs()) / 1000 }

// Tiers says where a restore's bytes came from.
func Tiers(tiers *pb.TierBytes) string {
	var parts []string
	add := func(bytes int64, source string) {
		if bytes > 0 {
			parts = append(parts, fmt.Sprintf("%v from %s", units.Size(bytes), source))
		}
	}
	add(tiers.GetMemory(), "own memory")
	add(tiers.GetDisk(), "own disk")
	add(tiers.GetPeer(), "partners")
	add(tiers.GetStore(), "the store")
	return strings.Join(parts, ", ")
}

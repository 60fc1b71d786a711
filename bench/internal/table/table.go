// Package table prints the benchmarks' figures as Markdown.
package table

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// Write prints rows under a head.
func Write(w io.Writer, head []string, rows [][]string) error {
	aligned := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	for _, cells := range slices.Concat([][]string{head, slices.Repeat([]string{"---"}, len(head))}, rows) {
		fmt.Fprintf(aligned, "| %s\t|\n", strings.Join(cells, "\t| "))
	}
	return aligned.Flush()
}

// Cell gives the median of values with their range, or nothing if there are none.
func Cell(values []float64) string {
	switch len(values) {
	case 0:
		return ""
	case 1:
		return round(values[0])
	}
	return fmt.Sprintf("%s (%s-%s)", round(Median(values)), round(slices.Min(values)), round(slices.Max(values)))
}

// Mean is 0 for no values.
func Mean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

// Median needs at least one value.
func Median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2
}

func round(value float64) string {
	switch size := math.Abs(value); {
	case size >= 100:
		return fmt.Sprintf("%.0f", value)
	case size >= 10:
		return fmt.Sprintf("%.1f", value)
	default:
		return fmt.Sprintf("%.2f", value)
	}
}

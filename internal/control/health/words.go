package health

import (
	"fmt"
	"time"
)

// Span rounds milliseconds for people, as in 250ms, 4.2s, 3m10s or 2h05m.
func Span(ms int64) string {
	switch d := time.Duration(max(ms, 0)) * time.Millisecond; {
	case d < time.Second:
		return fmt.Sprintf("%dms", d.Milliseconds())
	case d < 10*time.Second:
		return fmt.Sprintf("%.1fs", d.Seconds())
	case d < time.Minute:
		return fmt.Sprintf("%ds", d/time.Second)
	case d < time.Hour:
		return fmt.Sprintf("%dm%02ds", d/time.Minute, d%time.Minute/time.Second)
	case d < 48*time.Hour:
		return fmt.Sprintf("%dh%02dm", d/time.Hour, d%time.Hour/time.Minute)
	default:
		return fmt.Sprintf("%dd%02dh", d/(24*time.Hour), d%(24*time.Hour)/time.Hour)
	}
}

// Count writes n with its noun, as in "1 node" and "3 nodes".
func Count[N int | uint32 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// LeftMs returns how long bytes take at a rate, or 0 if the rate is unknown.
func LeftMs(bytes, perSecond int64) int64 {
	if perSecond <= 0 {
		return 0
	}
	return int64(1000 * float64(bytes) / float64(perSecond))
}

//go:build faketime

package sched

// A simulated clock stands still while a worker spins, or plans again and again just before a beat, so neither would end.
func init() { planPatience, earliness = 0, 0 }

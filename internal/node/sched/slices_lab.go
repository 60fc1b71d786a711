//go:build lab

package sched

import "os"

// longSlices is for benchmarks, and slows a job. It shows what a kernel before 6.12 does, which ignores the request for a slice. See journal/one-beat.md.
var longSlices = os.Getenv("KEDGE_TEST_LONG_SLICES") != ""

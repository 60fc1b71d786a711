//go:build !lab

package sched

const longSlices = false

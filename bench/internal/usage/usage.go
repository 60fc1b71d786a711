// Package usage reads what a process has taken of the machine.
package usage

import "github.com/prometheus/procfs"

// Of returns a process's processor time in seconds, and the most bytes that it has had resident.
func Of(pid int) (seconds, peakBytes float64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	stat, err := process.Stat()
	if err != nil {
		return 0, 0, err
	}
	status, err := process.NewStatus()
	return stat.CPUTime(), float64(status.VmHWM), err
}

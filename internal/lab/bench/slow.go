package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// diskThrottle is a blkio control group of the benchmark's own, below the one that it runs in.
type diskThrottle struct {
	group  string
	device string // major:minor
}

func newDiskThrottle(dir string) (*diskThrottle, error) {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return nil, err
	}
	groups, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	_, rest, found := strings.Cut(string(groups), ":blkio:")
	if !found {
		return nil, errors.New("it needs the blkio controller of cgroup v1")
	}
	own, _, _ := strings.Cut(rest, "\n")
	group, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/blkio", own), "kedge-bench-")
	if err != nil {
		return nil, fmt.Errorf("it needs root: %w", err)
	}
	d := &diskThrottle{group, fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))}
	if err := d.setRate(0); err != nil {
		d.remove()
		return nil, fmt.Errorf("it needs --dir on a whole block device: %w", err)
	}
	return d, nil
}

// setRate with 0 lifts the limit.
func (d *diskThrottle) setRate(bytesPerSecond int64) error {
	return os.WriteFile(filepath.Join(d.group, "blkio.throttle.write_bps_device"), fmt.Append(nil, d.device, " ", bytesPerSecond), 0)
}

// limit caps a process's writes until end is called.
func (d *diskThrottle) limit(pid int, bytesPerSecond int64) (end func() error, err error) {
	moveTo := func(group string) error {
		return os.WriteFile(filepath.Join(group, "cgroup.procs"), fmt.Append(nil, pid), 0)
	}
	if pid == 0 {
		return nil, errors.New("the agent has stopped")
	}
	if err := d.setRate(bytesPerSecond); err != nil {
		return nil, err
	}
	return func() error { return errors.Join(d.setRate(0), moveTo(filepath.Dir(d.group))) }, moveTo(d.group)
}

func (d *diskThrottle) remove() { os.Remove(d.group) }

// Package rlimit names the limits that a queue sets on a process. The kernel's errors do not.
package rlimit

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/units"
)

// Limit is one of those that `ulimit` sets.
type Limit struct {
	Name, Flag string
	resource   int
	inBytes    bool
	causes     error // when it is reached
}

// The limits that can stop Kedge.
var (
	AddressSpace = Limit{"address space", "ulimit -v", unix.RLIMIT_AS, true, unix.ENOMEM}
	Data         = Limit{"data", "ulimit -d", unix.RLIMIT_DATA, true, unix.ENOMEM}
	FileSize     = Limit{"file size", "ulimit -f", unix.RLIMIT_FSIZE, true, unix.EFBIG}
	OpenFiles    = Limit{"open files", "ulimit -n", unix.RLIMIT_NOFILE, false, unix.EMFILE}
	Processes    = Limit{"processes", "ulimit -u", unix.RLIMIT_NPROC, false, unix.EAGAIN}
	// LockedMemory binds only a rank that locks all of its memory.
	LockedMemory = Limit{"locked memory", "ulimit -l", unix.RLIMIT_MEMLOCK, true, nil}
)

// Value returns this process's limit, if it has one.
func (l Limit) Value() (value int64, set bool) {
	var limit unix.Rlimit
	err := unix.Getrlimit(l.resource, &limit)
	return int64(limit.Cur), err == nil && int64(limit.Cur) >= 0
}

// Amount formats a figure in the limit's unit.
func (l Limit) Amount(n int64) string {
	if l.inBytes {
		return fmt.Sprint(units.Size(n))
	}
	return fmt.Sprint(n)
}

func (l Limit) String() string {
	value, _ := l.Value()
	return fmt.Sprintf("the limit on %s (`%s`) is %s", l.Name, l.Flag, l.Amount(value))
}

type named struct{ error }

func (e named) Unwrap() error { return e.error }

// Name adds to err each limit of this process that may have caused it.
func Name(err error) error {
	if IsNamed(err) {
		return err
	}
	for _, l := range []Limit{AddressSpace, Data, FileSize, OpenFiles, Processes} {
		if !errors.Is(err, l.causes) {
			continue
		}
		if _, set := l.Value(); set {
			err = named{fmt.Errorf("%w; %v", err, l)}
		}
	}
	return err
}

// NameInLog is Name, as a slog.HandlerOptions.ReplaceAttr.
func NameInLog(_ []string, a slog.Attr) slog.Attr {
	if err, is := a.Value.Any().(error); is {
		a.Value = slog.AnyValue(Name(err))
	}
	return a
}

// IsNamed reports whether err names a limit.
func IsNamed(err error) bool {
	_, is := errors.AsType[named](err)
	return is
}

// heapRoom is the address space that mappings leave to the Go runtime, which ends the process when it finds none.
const heapRoom = 192 << 20

// CheckMapping fails as mmap would, if so many bytes more would leave the runtime too little address space.
func CheckMapping(bytes int64) error {
	limit, set := AddressSpace.Value()
	if !set {
		return nil
	}
	var pages int64
	sizes, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(sizes), &pages) // or else the kernel alone judges
	if pages*int64(os.Getpagesize())+bytes+heapRoom > limit {
		return Name(fmt.Errorf("map a buffer of %d bytes: %w", bytes, unix.ENOMEM))
	}
	return nil
}

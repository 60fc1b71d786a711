package affinity

import (
	"time"

	"golang.org/x/sys/unix"
)

// Mask is Cores as the kernel takes them.
type Mask struct{ set unix.CPUSet }

// Mask converts the list.
func (c Cores) Mask() *Mask {
	m := &Mask{}
	for _, core := range c {
		m.set.Set(core)
	}
	return m
}

// Enter confines the calling thread, which is on one of the cores when it returns.
func (m *Mask) Enter() error { return unix.SchedSetaffinity(0, &m.set) }

// AskForSlice gives every thread of this process a shorter time slice. New threads follow. Such a thread
// gets no more of a core than before, but gets it sooner when it wakes. Linux before 6.12 ignores this.
func AskForSlice(slice time.Duration) error {
	return everyOwnThread(func(thread int) error {
		attr, err := unix.SchedGetAttr(thread, 0)
		if err != nil {
			return err
		}
		attr.Runtime = uint64(slice)
		return unix.SchedSetAttr(thread, attr, 0)
	})
}

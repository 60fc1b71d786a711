package affinity

import (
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

package affinity

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Anywhere stands for no NUMA node in particular.
const Anywhere = -1

// Topology says how the kernel's cores, which are hardware threads, lie in the machine.
// A core that it does not know has no sibling and no NUMA node.
type Topology struct {
	siblings  map[int]Cores
	numaNodes map[int]int // empty if the machine has only one
}

// Machine returns this machine's topology.
var Machine = sync.OnceValue(func() *Topology { return ReadTopology(os.DirFS("/sys/devices/system")) })

// ReadTopology reads a tree like /sys/devices/system.
func ReadTopology(system fs.FS) *Topology {
	t := &Topology{siblings: map[int]Cores{}, numaNodes: map[int]int{}}
	for _, core := range readList(system, "cpu/online") {
		t.siblings[core] = readList(system, fmt.Sprintf("cpu/cpu%d/topology/thread_siblings_list", core))
	}
	if numaNodes := readList(system, "node/has_memory"); len(numaNodes) > 1 {
		for _, numaNode := range numaNodes {
			for _, core := range readList(system, path.Join("node", fmt.Sprint("node", numaNode), "cpulist")) {
				t.numaNodes[core] = numaNode
			}
		}
	}
	return t
}

// readList parses a file such as "0-3,8".
func readList(system fs.FS, name string) (list Cores) {
	text, _ := fs.ReadFile(system, name)
	for span := range strings.SplitSeq(strings.TrimSpace(string(text)), ",") {
		from, to, isRange := strings.Cut(span, "-")
		first, err := strconv.Atoi(from)
		last := first
		if isRange {
			last, _ = strconv.Atoi(to)
		}
		for ; err == nil && first <= last; first++ {
			list = append(list, first)
		}
	}
	return list
}

// WithSiblings returns c, and every thread that shares a physical core with one of c.
func (t *Topology) WithSiblings(c Cores) Cores {
	all := slices.Clone(c)
	for _, core := range c {
		all = append(all, t.siblings[core]...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Physical returns the number of physical cores that c touches.
func (t *Topology) Physical(c Cores) int {
	first := map[int]bool{}
	for _, core := range c {
		first[t.WithSiblings(Cores{core})[0]] = true
	}
	return len(first)
}

// NumaNode returns the NUMA node that has all of c, or Anywhere.
func (t *Topology) NumaNode(c ...int) int {
	found := Anywhere
	for i, core := range c {
		numaNode, known := t.numaNodes[core]
		if !known || i > 0 && numaNode != found {
			return Anywhere
		}
		found = numaNode
	}
	return found
}

// OfThread returns the cores that one thread may use, or none if it has ended.
func OfThread(thread int) (cores Cores) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(thread, &set)
	for core, left := 0, set.Count(); left > 0; core++ {
		if set.IsSet(core) {
			cores, left = append(cores, core), left-1
		}
	}
	return cores
}

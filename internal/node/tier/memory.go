package tier

import (
	"cmp"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Memory is a limit past which the kernel kills a process, or brings it to a crawl.
type Memory struct {
	Limit  int64
	Free   int64  // page cache counts as free, since the kernel reclaims it
	Source string // "this machine", or "cgroup" and its path
}

// ReadMemory returns the limit on this process that has the least left.
func ReadMemory() Memory { return tightest(readLimits("/")) }

// MemoryLimit returns the lowest limit on this process.
func MemoryLimit() int64 {
	return slices.MinFunc(readLimits("/"), func(a, b Memory) int { return cmp.Compare(a.Limit, b.Limit) }).Limit
}

func tightest(limits []Memory) Memory {
	return slices.MinFunc(limits, func(a, b Memory) int { return cmp.Compare(a.Free, b.Free) })
}

// cgroupFiles is where one version of cgroups tells of memory.
type cgroupFiles struct {
	mount  string
	limits []string
	usage  []string // the lines of memory.stat that cannot be reclaimed without swap
}

var (
	cgroup1 = cgroupFiles{"sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}, []string{"total_rss", "total_shmem"}}
	cgroup2 = cgroupFiles{"sys/fs/cgroup", []string{"memory.max", "memory.high"},
		[]string{"anon", "shmem", "pagetables", "kernel_stack", "slab_unreclaimable", "sock"}}
)

// readLimits looks at every ancestor too, since a scheduler limits the job and not
// only the step. What cannot be read sets no bound.
func readLimits(root string) []Memory {
	machine := Memory{math.MaxInt64 / 2, math.MaxInt64 / 2, "this machine"}
	if info := numbers(path.Join(root, "proc/meminfo")); info["MemTotal:"] > 0 {
		machine.Limit, machine.Free = info["MemTotal:"]<<10, info["MemAvailable:"]<<10
	}
	limits := []Memory{machine}
	for _, g := range groupsOf(root, "self") {
		dir := path.Join(root, g.mount, g.path)
		if limit := g.limit(dir); limit < machine.Limit {
			limits = append(limits, Memory{limit, limit - g.used(dir), g.source()})
		}
	}
	return limits
}

type cgroup struct {
	cgroupFiles
	path string
}

func (g cgroup) source() string { return "cgroup " + g.path }

// sharedLimits says for each cgroup of this process whether another is in it too. One that cannot be seen is taken to be.
func sharedLimits(root string, pid int) map[string]bool {
	theirs, shared := groupsOf(root, strconv.Itoa(pid)), map[string]bool{}
	for _, g := range groupsOf(root, "self") {
		same := func(other cgroup) bool { return other.mount == g.mount && other.path == g.path }
		shared[g.source()] = shared[g.source()] || len(theirs) == 0 || slices.ContainsFunc(theirs, same)
	}
	return shared
}

// groupsOf returns the cgroups that may limit a process's memory, with their ancestors.
func groupsOf(root, process string) (all []cgroup) {
	groups, _ := os.ReadFile(path.Join(root, "proc", process, "cgroup"))
	for line := range strings.Lines(string(groups)) {
		files := cgroup2
		group, ok := strings.CutPrefix(strings.TrimSpace(line), "0::")
		if !ok {
			files = cgroup1
			_, group, ok = strings.Cut(strings.TrimSpace(line), ":memory:")
		}
		for group = path.Clean("/" + group); ok; group, ok = path.Dir(group), group != "/" {
			all = append(all, cgroup{files, group})
		}
	}
	return all
}

func (f cgroupFiles) limit(dir string) int64 {
	least := int64(math.MaxInt64)
	for _, name := range f.limits {
		text, _ := os.ReadFile(path.Join(dir, name))
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			least = min(least, limit)
		}
	}
	return least
}

func (f cgroupFiles) used(dir string) (n int64) {
	stat := numbers(path.Join(dir, "memory.stat"))
	for _, name := range f.usage {
		n += stat[name]
	}
	return n
}

// numbers reads a file whose lines start with a name and a number.
func numbers(file string) map[string]int64 {
	text, _ := os.ReadFile(file)
	values := map[string]int64{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 {
			values[fields[0]], _ = strconv.ParseInt(fields[1], 10, 64)
		}
	}
	return values
}

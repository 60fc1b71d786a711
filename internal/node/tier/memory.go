package tier

import (
	"cmp"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Memory is a limit past which the kernel kills a process, or brings it to a crawl.
type Memory struct {
	Limit  int64
	Free   int64  // page cache counts as free, since the kernel reclaims it, unless it is locked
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
	prefix string   // of the lines that count the children too
	cache  string   // the line of the page cache, which includes shmem
}

var (
	cgroup1 = cgroupFiles{"sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}, []string{"total_rss", "total_shmem"}, "total_", "total_cache"}
	cgroup2 = cgroupFiles{"sys/fs/cgroup", []string{"memory.max", "memory.high"},
		[]string{"anon", "shmem", "pagetables", "kernel_stack", "slab_unreclaimable", "sock"}, "", "file"}
)

// readLimits looks at every ancestor too, since a scheduler limits the job and not
// only the step. What cannot be read sets no bound.
func readLimits(root string) []Memory {
	machine := Memory{math.MaxInt64 / 2, math.MaxInt64 / 2, "this machine"}
	if info := numbers(path.Join(root, "proc/meminfo"), "MemTotal:", "MemAvailable:"); info["MemTotal:"] > 0 {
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
	groups := readKernelFile(path.Join(root, "proc", process, "cgroup"))
	for line := range strings.Lines(groups) {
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
		text := readKernelFile(path.Join(dir, name))
		if limit, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64); err == nil {
			least = min(least, limit)
		}
	}
	return least
}

func (f cgroupFiles) used(dir string) (n int64) {
	shmem, active, inactive, unevictable := f.prefix+"shmem", f.prefix+"active_file", f.prefix+"inactive_file", f.prefix+"unevictable"
	stat := numbers(path.Join(dir, "memory.stat"), append([]string{f.cache, active, inactive, unevictable}, f.usage...)...)
	for _, name := range f.usage {
		n += stat[name]
	}
	// A locked file's pages are on neither list of files. What is unevictable also has locked memory that is counted already.
	locked := min(stat[f.cache]-stat[shmem]-stat[active]-stat[inactive], stat[unevictable])
	return n + max(locked, 0)
}

// numbers reads some lines of a file whose lines start with a name and a number.
func numbers(file string, names ...string) map[string]int64 {
	values := map[string]int64{}
	for line := range strings.Lines(readKernelFile(file)) {
		if name, rest, _ := strings.Cut(line, " "); slices.Contains(names, name) {
			number, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
			values[name], _ = strconv.ParseInt(number, 10, 64)
		}
	}
	return values
}

// readKernelFile returns what can be read of a file that never waits for a device. A node reads these
// up to a hundred times a second, and raw calls let Go's monitor thread sleep through that.
func readKernelFile(name string) string {
	path, err := unix.BytePtrFromString(name)
	if err != nil {
		return ""
	}
	here := unix.AT_FDCWD
	fd, _, errno := unix.RawSyscall(unix.SYS_OPENAT, uintptr(here), uintptr(unsafe.Pointer(path)), unix.O_RDONLY|unix.O_CLOEXEC)
	if errno != 0 {
		return ""
	}
	defer func() { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0) }()
	var text strings.Builder
	var piece [4 << 10]byte
	for {
		n, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&piece)), uintptr(len(piece)))
		if errno == 0 && n > 0 {
			text.Write(piece[:n])
		} else if errno != unix.EINTR {
			return text.String()
		}
	}
}

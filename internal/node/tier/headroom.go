package tier

import (
	"math"
	"os"
	"path"
	"strconv"
	"strings"
)

// headroom returns how many more bytes this process can take, and still leave
// the application an eighth of the machine's memory and of each cgroup's limit.
// What cannot be read sets no bound.
func headroom(root string) int64 {
	room := int64(math.MaxInt64 / 2)
	if info := numbers(path.Join(root, "proc/meminfo")); info["MemTotal:"] > 0 {
		room = (info["MemAvailable:"] - info["MemTotal:"]/8) << 10
	}
	groups, _ := os.ReadFile(path.Join(root, "proc/self/cgroup"))
	for line := range strings.Lines(string(groups)) {
		// Page cache is left out of the usage, since the kernel reclaims it.
		mount, limitFile, usage := "sys/fs/cgroup", "memory.max", []string{"anon", "shmem"}
		group, ok := strings.CutPrefix(strings.TrimSpace(line), "0::")
		if !ok {
			mount, limitFile, usage = "sys/fs/cgroup/memory", "memory.limit_in_bytes", []string{"total_rss", "total_shmem"}
			_, group, ok = strings.Cut(strings.TrimSpace(line), ":memory:")
		}
		for group = path.Clean("/" + group); ok; group, ok = path.Dir(group), group != "/" {
			text, _ := os.ReadFile(path.Join(root, mount, group, limitFile))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				stat := numbers(path.Join(root, mount, group, "memory.stat"))
				room = min(room, limit-limit/8-stat[usage[0]]-stat[usage[1]])
			}
		}
	}
	return room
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

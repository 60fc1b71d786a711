package run

import (
	"fmt"
	"hash/fnv"
	"os"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/proc"
	"halyard.example/kedge/internal/launch/leftovers"
)

// A restore that replaced an output by a copy would cut off the scripts that have it open, which may be on another
// machine than the rank. So scriptFilesVariable lists the hashes of their files' paths, for client/c/outputs/rewind.c.
const (
	scriptFilesVariable = "KEDGE_SCRIPT_FILES"
	anyFile             = "all"
	mostScriptFiles     = 1024
)

// openFiles lists what is being written on this machine, except by other launches than this process's own.
func openFiles() string {
	hashes := writtenBy(func(p leftovers.Process) bool {
		return slices.Contains([]string{"", os.Getenv("KEDGE_LAUNCH")}, p.Getenv("KEDGE_LAUNCH"))
	})
	if len(hashes) > mostScriptFiles {
		hashes = []string{anyFile}
	}
	return scriptFilesVariable + "=" + strings.Join(hashes, ":")
}

// launcherFiles lists what this process and the scripts around it are writing. A rank refuses those as outputs: see client/c/outputs/opened.c.
func launcherFiles() string {
	var line []int
	for pid := os.Getpid(); pid > 0 && !slices.Contains(line, pid); {
		stat, _ := proc.Find(pid) // the line ends at a process that has gone
		line, pid = append(line, pid), stat.Parent
	}
	hashes := writtenBy(func(p leftovers.Process) bool { return slices.Contains(line, p.PID) })
	return "KEDGE_LAUNCHER_FILES=" + strings.Join(hashes[:min(len(hashes), mostScriptFiles)], ":")
}

func writtenBy(match func(leftovers.Process) bool) (hashes []string) {
	for _, path := range leftovers.Written(match) {
		hash := fnv.New64a()
		hash.Write([]byte(path))
		hashes = append(hashes, fmt.Sprintf("%016x", hash.Sum64()))
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

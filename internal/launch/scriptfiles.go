package launch

import (
	"fmt"
	"hash/fnv"
	"os"
	"slices"
	"strings"

	"halyard.example/kedge/internal/launch/leftovers"
)

// A restore that replaced an output by a copy would cut off the scripts that have it open, which may be on another
// machine than the rank. So scriptFilesVariable lists the hashes of their files' paths, for client/c/rewind.c.
const (
	scriptFilesVariable = "KEDGE_SCRIPT_FILES"
	anyFile             = "all"
	mostScriptFiles     = 1024
)

// openFiles lists what is being written on this machine, except by other launches than this process's own.
func openFiles() string {
	var hashes []string
	for _, path := range leftovers.Written(func(p leftovers.Process) bool {
		return slices.Contains([]string{"", os.Getenv("KEDGE_LAUNCH")}, p.Getenv("KEDGE_LAUNCH"))
	}) {
		hash := fnv.New64a()
		hash.Write([]byte(path))
		hashes = append(hashes, fmt.Sprintf("%016x", hash.Sum64()))
	}
	slices.Sort(hashes)
	if hashes = slices.Compact(hashes); len(hashes) > mostScriptFiles {
		hashes = []string{anyFile}
	}
	return scriptFilesVariable + "=" + strings.Join(hashes, ":")
}

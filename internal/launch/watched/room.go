package watched

import (
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/node/tier"
)

// marginShare of the memory limit stays free after a copy, for the program to grow into.
const marginShare = 16

// checkRoom refuses a copy that could get a rank killed. Files in memory count against
// the job's limit, and the kernel cannot reclaim them.
func checkRoom(wanted []slice) error {
	dir := cmp.Or(os.Getenv("KEDGE_STAGING"), "/dev/shm")
	var kind unix.Statfs_t
	if unix.Statfs(dir, &kind) != nil || kind.Type != unix.TMPFS_MAGIC {
		return nil
	}
	var bytes int64
	for _, s := range wanted {
		bytes += s.Length
	}
	if m := tier.ReadMemory(); bytes > m.Free-m.Limit/marginShare {
		return fmt.Errorf("its copy in %s would take %v, and %v; set KEDGE_STAGING to a directory on the node's disk", dir, units.Size(bytes), &tier.Shortage{Memory: m})
	}
	return nil
}

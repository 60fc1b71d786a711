package tier

import (
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/units"
)

// stagingMargin is the share of the memory limit that stays free after files are staged, for the ranks
// to grow into. On a node that is already fuller than that, half of what is free stays so.
const stagingMargin = 16

// CheckStaging refuses to stage files that could get a rank killed. Those in memory
// count against the job's limit, and the kernel cannot reclaim them.
func CheckStaging(bytes int64) error {
	dir := cmp.Or(os.Getenv("KEDGE_STAGING"), "/dev/shm")
	var kind unix.Statfs_t
	inMemory := unix.Statfs(dir, &kind) == nil && kind.Type == unix.TMPFS_MAGIC
	if bytes == 0 || !inMemory {
		return nil
	}
	if m := ReadMemory(); bytes > m.Free-min(m.Limit/stagingMargin, m.Free/2) {
		return fmt.Errorf("a copy in %s would take %v, and %w; set KEDGE_STAGING to a directory on the node's disk", dir, units.Size(bytes), &Shortage{m})
	}
	return nil
}

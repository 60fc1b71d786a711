package chaos

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halyard.example/kedge/internal/lab/history"
)

// purge is met once by the leader that made the files, and once by a new cluster after a power cut.
func purge(r *runner) {
	purgeAnd(r, func() {})
	purgeAnd(r, func() { r.kill(r.nodes...) })
	r.conclude()
}

// purgeAnd deletes or empties every file that the store has of the newest checkpoint. No command
// is given until the files are back. The next allocation, on other nodes, has only the store to go by.
func purgeAnd(r *runner, fault func()) {
	r.steps(2)
	id := r.drain()
	awaitSynced(r, id)
	dirs, err := filepath.Glob(filepath.Join(r.storeDir(), "checkpoints", fmt.Sprint(id, "-*")))
	r.must(err)
	r.expect(len(dirs) == 1, "one directory for the checkpoint", dirs)
	purged := slices.Sorted(maps.Keys(files(dirs[0])))
	r.note(history.Corrupt, "purge", theStore)
	for _, path := range purged {
		if r.rand.IntN(2) == 0 {
			r.must(os.Remove(path))
		} else {
			r.must(os.Truncate(path, 0))
		}
	}
	fault()
	r.heal()
	r.owed("the purged files to be written again", 0, func(ctx context.Context) error {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			now := files(dirs[0])
			if purged = slices.DeleteFunc(purged, func(path string) bool { return now[path] != nil && now[path].Size() > 0 }); len(purged) == 0 {
				return nil
			}
		}
		return fmt.Errorf("the store still lacks %v", purged)
	})
	r.drain()
	r.reallocate(r.emptyDisks)
	whole(r, id, func() { r.steps(0) })
}

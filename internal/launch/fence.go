package launch

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/notice"
	"halyard.example/kedge/internal/store"
)

// fenceVariable holds a launch's number, or 0 if its ranks need no lease, as on one machine.
const fenceVariable = "KEDGE_FENCE"

// fence numbers a store's launches for client/c/fence.c and claim.c. The store's notice carries it from one `kedge run` to the next.
type fence struct {
	last atomic.Int64 // the last launch whose ranks had a lease
	// strayed is the last that may have left ranks behind. Progress does not clear it, since a later launch may be the first to protect an output.
	strayed atomic.Int64
	// claim is the store's ID, as it was before any rename.
	claim    atomic.Pointer[string]
	location string
}

// inherit takes the clock for the last number if the notice could not be read.
func (f *fence) inherit(before *pb.Notice, strays bool) {
	f.last.Store(before.GetFence())
	f.strayed.Store(before.GetStrayed())
	if before == nil && strays {
		f.last.Store(time.Now().UnixNano())
	}
}

// follow keeps the claims' name, which old ranks look for, if the store has stayed or was renamed. A copy is a job of its own, and must not hold another's ranks.
func (f *fence) follow(ctx context.Context, st store.Store, before *pb.Notice) {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	f.location, _ = st.Location(ctx) // with none, the next run names its claims anew
	// A clone of a file system keeps its inodes.
	if before.GetClaim() != "" && f.location != "" && (before.Location == f.location || before.Inode != 0 && before.Inode == f.inode() && isVacated(ctx, before.Location)) {
		f.claim.Store(&before.Claim)
	}
}

// inode is 0 until the agents have made the store's directory.
func (f *fence) inode() uint64 {
	var info unix.Stat_t
	if !filepath.IsAbs(f.location) || unix.Stat(f.location, &info) != nil {
		return 0
	}
	return info.Ino
}

func isVacated(ctx context.Context, location string) bool {
	st, err := store.Open(location)
	if err != nil {
		return false
	}
	defer st.Close()
	n, err := notice.Last(ctx, st)
	return n == nil && err == nil
}

// describe adds the fence to a notice.
func (f *fence) describe(n *pb.Notice) *pb.Notice {
	n.Fence, n.Strayed, n.Location, n.Inode = f.last.Load(), f.strayed.Load(), f.location, f.inode()
	if claim := f.claim.Load(); claim != nil {
		n.Claim = *claim
	}
	return n
}

// raise numbers a launch above all of the store's earlier ones. The clock sees to that if the notice was lost.
func (f *fence) raise(alone, strays bool, storeID string) {
	f.claim.CompareAndSwap(nil, &storeID)
	earlier := f.last.Load()
	if !alone {
		earlier = max(earlier, time.Now().UnixNano())
		f.last.Store(earlier + 1)
	}
	if strays {
		f.strayed.Store(earlier)
	}
}

func (f *fence) env(alone bool) []string {
	number := f.last.Load()
	if alone {
		number = 0
	}
	return []string{fmt.Sprint(fenceVariable, "=", number), fmt.Sprint("KEDGE_STRAYED=", f.strayed.Load()), "KEDGE_STORE_ID=" + *f.claim.Load()}
}

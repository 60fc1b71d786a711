package launch

import (
	"fmt"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// fenceVariable holds a launch's number, or 0 if its ranks need no lease, as on one machine.
const fenceVariable = "KEDGE_FENCE"

// fence numbers a store's launches for client/c/fence.c and claim.c. The store's notice carries it from one `kedge run` to the next.
type fence struct {
	last atomic.Int64 // the last launch whose ranks had a lease
	// strayed is the last that may have left ranks behind. Progress does not clear it, since a later launch may be the first to protect an output.
	strayed atomic.Int64
}

// inherit takes the clock for the last number if the notice could not be read.
func (f *fence) inherit(before *pb.Notice, strays bool) {
	f.last.Store(before.GetFence())
	f.strayed.Store(before.GetStrayed())
	if before == nil && strays {
		f.last.Store(time.Now().UnixNano())
	}
}

// raise numbers a launch above all of the store's earlier ones. The clock sees to that if the notice was lost.
func (f *fence) raise(alone, strays bool) {
	earlier := f.last.Load()
	if !alone {
		earlier = max(earlier, time.Now().UnixNano())
		f.last.Store(earlier + 1)
	}
	if strays {
		f.strayed.Store(earlier)
	}
}

func (f *fence) env(alone bool, storeID string) []string {
	number := f.last.Load()
	if alone {
		number = 0
	}
	return []string{fmt.Sprint(fenceVariable, "=", number), fmt.Sprint("KEDGE_STRAYED=", f.strayed.Load()), "KEDGE_STORE_ID=" + storeID}
}

// Package restore gets verified chunks, each from the fastest tier that has it, for ranks and for tasks.
package restore

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
	"halyard.example/kedge/internal/store"
)

const (
	usualWorkers = 4
	// retryDelay is the rest between two looks at the sources.
	retryDelay = 200 * time.Millisecond
)

// PrefetchShards is the number of shards that are brought into memory at once. Their ranks wait, so all cores may unpack.
var PrefetchShards = max(8, runtime.NumCPU())

// Sources are the places from which a node can get chunks.
type Sources struct {
	*board.Board
	Store      store.Store
	Peers      *transfer.Client // set before the first orders
	Patience   time.Duration    // with sources from which nothing comes
	HedgeDelay time.Duration    // with this node's disk
	StoreRead  atomic.Int64

	held                   *holdings.Set
	prefetching, streaming *semaphore.Weighted
	places                 sync.Map // of holdings.Turns, by place

	// The board's lock guards what follows.
	wanting   map[*Reader]bool                    // the store
	filling   map[tier.Key]bool                   // shards on their way into memory
	ahead     map[string]*Known                   // of the bundles that were read ahead, by root
	readAhead map[*Tally]uint64                   // of each such read, and its bundle
	guessing  map[*Reader]context.CancelCauseFunc // those that read ahead now
}

// New returns the sources of the node that has held.
func New(held *holdings.Set, shared store.Store, patience time.Duration) *Sources {
	return &Sources{
		Board: held.Board, Store: shared, Patience: patience, HedgeDelay: hedgeDelay, held: held,
		prefetching: semaphore.NewWeighted(int64(PrefetchShards)), streaming: semaphore.NewWeighted(allStreams),
		wanting: map[*Reader]bool{}, filling: map[tier.Key]bool{}, ahead: map[string]*Known{}, readAhead: map[*Tally]uint64{}, guessing: map[*Reader]context.CancelCauseFunc{},
	}
}

// Report adds the node's use of the store. The caller holds the board's lock.
func (src *Sources) Report(report *pb.Report) {
	report.WantsStore, report.Usage.StoreRead = len(src.wanting) > 0, src.StoreRead.Load()
	report.OnlyTasksWantStore = report.WantsStore
	counted := map[uint64]bool{}
	for r := range src.wanting {
		report.OnlyTasksWantStore = report.OnlyTasksWantStore && r.Background
		if !counted[r.Bundle.Id] {
			counted[r.Bundle.Id], report.WantedBytes = true, report.WantedBytes+r.Bundle.Weight()
		}
	}
}

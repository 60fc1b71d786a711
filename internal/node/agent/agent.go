// Package agent is one node's data path. It saves its ranks' snapshots to its
// disk and its partners, restores them from the fastest tier, and does the
// leader's tasks.
package agent

import (
	"context"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
	"halyard.example/kedge/internal/store"
)

// Limits on work in progress. With the chunk size they bound the memory used outside the pool.
const (
	receiveChunks = 10 // on their way from a peer to the disk
	serveChunks   = 8  // on their way to a peer
	hashWorkers   = 4
	codecWorkers  = 3
	taskWorkers   = 4
	stagingShards = 8
	storeStreams  = 2
	runningDrains = 2
	runningTasks  = 2 // other than drains
)

// Agent is a snapshot.Host to its ranks, a cluster.Node to the leader, and a
// transfer.Holder to its peers.
type Agent struct {
	ctx    context.Context // the agent's life
	config Config
	log    *slog.Logger
	store  store.Store
	pool   *tier.Pool
	disk   *tier.Disk // nil on a diskless node

	// online is closed when the disk is mounted and peers is set. No orders come before that.
	online chan struct{}
	peers  *transfer.Client

	receiving, serving                    *reserve
	pauses                                pauses
	diskTurns                             turns
	hashing                               lane
	staging, streaming, draining, working *semaphore.Weighted
	coding                                chan struct{} // a token for each call to a codec, which needs some megabytes
	storeRead, storeWritten, diskWritten  atomic.Int64
	background                            sync.WaitGroup // goroutines that touch the disk

	changed chan struct{} // for the cluster
	wake    signal        // for the agent's own waiters

	// mu guards what follows, and runs, ranks, attempts, rounds, pushes, tasks
	// and holdings. It is never held across I/O.
	mu          sync.Mutex
	orders      *pb.Orders
	runs        map[string]*run
	holdings    map[uint64]*holding
	tasks       map[uint64]*task
	damage      []*pb.Damage
	damageCount uint64
	storeWants  int
	newest      []uint64                             // the bundles that this node's ranks last saved or restored
	filling     map[tier.Key]context.CancelCauseFunc // shards on their way into memory; nil unless a restore may overtake
	habits      habits
}

func newAgent(ctx context.Context, config Config, shared store.Store) (*Agent, error) {
	a := &Agent{
		ctx: ctx, config: config, log: config.Log, store: shared,
		online:    make(chan struct{}),
		hashing:   lane{limit: min(hashWorkers, runtime.GOMAXPROCS(0))},
		staging:   semaphore.NewWeighted(stagingShards),
		streaming: semaphore.NewWeighted(storeStreams),
		draining:  semaphore.NewWeighted(runningDrains),
		working:   semaphore.NewWeighted(runningTasks),
		coding:    make(chan struct{}, codecWorkers),
		changed:   make(chan struct{}, 1),
		habits:    newHabits(),
		orders:    &pb.Orders{},
		runs:      map[string]*run{},
		holdings:  map[uint64]*holding{},
		tasks:     map[uint64]*task{},
		filling:   map[tier.Key]context.CancelCauseFunc{},
	}
	newPool := tier.NewPool
	if config.lean() {
		newPool = tier.NewLeanPool
	}
	a.pool = newPool(config.Memory, a.wake.fire)
	memory, _, err := tier.Scratch((receiveChunks + serveChunks) * bundle.ChunkBytes)
	if err != nil {
		return nil, err
	}
	a.receiving = newReserve(memory[:receiveChunks*bundle.ChunkBytes])
	a.serving = newReserve(memory[receiveChunks*bundle.ChunkBytes:])
	if !config.Diskless {
		a.disk, err = tier.OpenDisk(config.Dir, config.Disk, a.wake.fire)
	}
	return a, err
}

// notify says that the state has changed in a way that the leader should hear of.
func (a *Agent) notify() {
	a.wake.fire()
	select {
	case a.changed <- struct{}{}:
	default:
	}
}

// await is called with a.mu held, and lets it go while it waits.
func (a *Agent) await(ctx context.Context, done func() bool) error {
	return a.wake.await(ctx, &a.mu, done)
}

// awaitFor is await with a limit, after which it returns nil.
func (a *Agent) awaitFor(ctx context.Context, limit time.Duration, done func() bool) error {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if a.await(limited, done) == nil {
		return nil
	}
	return context.Cause(ctx)
}

func (a *Agent) keep() int64 { return int64(max(a.orders.Keep, uint32(a.config.Keep))) }
func (a *Agent) copies() int64 {
	if a.orders.Copies > 0 {
		return int64(a.orders.Copies)
	}
	return int64(a.config.Copies)
}

// text makes an error fit for a report, which holds only valid UTF-8.
func text(err error) string { return strings.ToValidUTF8(err.Error(), "?") }

// Changed implements cluster.Node.
func (a *Agent) Changed() <-chan struct{} { return a.changed }

// Report implements cluster.Node.
func (a *Agent) Report() *pb.Report {
	a.mu.Lock()
	defer a.mu.Unlock()
	report := &pb.Report{
		Damage:     append([]*pb.Damage(nil), a.damage...),
		WantsStore: a.storeWants > 0,
		Usage:      &pb.Usage{StoreRead: a.storeRead.Load(), StoreWritten: a.storeWritten.Load()},
	}
	report.Usage.MemoryUsed, report.Usage.MemoryCap = a.pool.Usage()
	if a.disk != nil {
		report.Usage.DiskUsed, report.Usage.DiskCap = a.disk.Usage()
	}
	for _, r := range a.runs {
		report.Runs = append(report.Runs, r.report())
	}
	for _, h := range a.holdings {
		report.Holdings = append(report.Holdings, &pb.Holding{
			Bundle: h.index.ID, Root: h.root, Run: h.index.Run, Seq: h.index.Seq,
			Synced: h.file != nil, InMemory: a.inMemory(h.index),
		})
	}
	for _, t := range a.tasks {
		report.Tasks = append(report.Tasks, t.report())
	}
	return report
}

// Obey implements cluster.Node.
func (a *Agent) Obey(orders *pb.Orders) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.orders = orders
	for len(a.damage) > 0 && a.damage[0].Serial <= orders.DamageSeen {
		a.damage = a.damage[1:]
	}
	for _, ro := range orders.Runs {
		if r := a.runs[ro.Id]; r != nil {
			r.obey(ro)
		}
	}
	for _, r := range a.runs {
		r.publish()
	}
	a.assign(orders.Tasks)
	for _, id := range orders.Drop {
		a.drop(id)
	}
	a.wake.fire()
}

// Package holdings is the copies that a node has in memory and on its disk, and those that it is taking in.
package holdings

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
)

// Chunks that may be outside the pool at once.
const (
	// On their way to the disk. The most is what a fast disk writes in half a second.
	leastRingChunks, mostRingChunks = 10, 1024
	serveChunks                     = 8 // on their way to a peer
)

// Caps are the limits of a node's tiers.
type Caps struct {
	Dir          string
	Memory, Disk int64 // a Disk of 0 follows the free space
	AutoMemory   bool  // Memory was not given
	Diskless     bool
}

// Lean says that memory holds only the snapshots that are being saved, and the newest.
func (c Caps) Lean() bool { return c.AutoMemory && !c.Diskless }

// Set is every copy on a node. It is a transfer.Holder to the node's peers.
type Set struct {
	*board.Board
	Caps        Caps
	Pool        *tier.Pool
	Disk        *tier.Disk // nil on a diskless node
	Ring        *sched.Ring
	DiskWritten atomic.Int64
	// Saving and Tasked return the bundles of open attempts and of tasks. The board's lock is held.
	Saving, Tasked func() []uint64

	online     chan struct{} // closed when the disk is mounted
	serving    *semaphore.Weighted
	background sync.WaitGroup // goroutines that touch the disk

	// The board's lock guards what follows.
	Newest      []uint64 // the bundles that this node's ranks last saved or restored
	all         map[uint64]*Holding
	damage      []*pb.Damage
	damageCount uint64
}

// Open returns a set with no copies. Those on the disk come with Mount.
func Open(b *board.Board, caps Caps) (*Set, error) {
	set := &Set{Board: b, Caps: caps, online: make(chan struct{}), all: map[uint64]*Holding{}}
	newPool := tier.NewPool
	if caps.Lean() {
		newPool = tier.NewLeanPool
	}
	set.Pool = newPool(caps.Memory, set.Wake.Fire)
	set.serving = semaphore.NewWeighted(serveChunks)
	go set.trimScratch()
	set.Ring = b.Sched.NewRing(func() int { return min(mostRingChunks, leastRingChunks+int(set.Pool.Slack()/bundle.ChunkBytes)) })
	var err error
	if !caps.Diskless {
		set.Disk, err = tier.OpenDisk(caps.Dir, caps.Disk, set.Wake.Fire)
	}
	return set, err
}

// Mount takes up the bundles that the disk has for a store, and returns the directory for commit records.
func (set *Set) Mount(identity string) (records string, err error) {
	if set.Disk != nil {
		found, err := set.Disk.Mount(identity)
		if err != nil {
			return "", errcode.New(errcode.Invalid, "cannot use --dir: %w", err)
		}
		records = found.Records
		for dir, bytes := range set.Disk.Others() {
			set.Log.Warn("--dir also has copies that another store's job may need; delete them if that job is over", "dir", dir, "bytes", bytes)
		}
		for id, cause := range found.Damaged {
			set.ReportDamage(id, set.Name, cause)
		}
		set.Lock()
		for _, file := range found.Files {
			set.holdFile(file, file.Index.Root())
		}
		set.Unlock()
		set.background.Go(set.tendDisk)
	}
	close(set.online)
	return records, nil
}

// Close is called once the agent's life has ended.
func (set *Set) Close() {
	set.background.Wait()
	set.Pool.Close()
	if set.Disk != nil {
		set.Disk.Close()
	}
}

// Report adds the copies, the damage and the use of the tiers. The caller holds the board's lock.
func (set *Set) Report(report *pb.Report) {
	report.Damage = slices.Clone(set.damage)
	report.Usage.MemoryUsed, report.Usage.MemoryCap = set.Pool.Usage()
	if set.Disk != nil {
		report.Usage.DiskUsed, report.Usage.DiskCap = set.Disk.Usage()
	}
	for _, h := range set.all {
		report.Holdings = append(report.Holdings, &pb.Holding{
			Bundle: h.Index.ID, Root: h.root, Run: h.Index.Run, Seq: h.Index.Seq,
			Synced: h.File != nil, InMemory: set.InMemory(h.Index),
		})
	}
}

// Obey follows the board's orders. The caller holds its lock.
func (set *Set) Obey() {
	for len(set.damage) > 0 && set.damage[0].Serial <= set.Orders.DamageSeen {
		set.damage = set.damage[1:]
	}
	for _, id := range set.Orders.Drop {
		set.Drop(id)
	}
}

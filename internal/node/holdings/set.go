// Package holdings is the copies that a node has in memory and on its disk, and those that it is taking in.
package holdings

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/format/versions"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
)

// Caps are the limits of a node's tiers.
type Caps struct {
	Dir          string
	Memory, Disk int64 // a Disk of 0 follows the free space
	AutoMemory   bool  // Memory was not given
	Diskless     bool
}

// frugal reports whether the node has a disk, and the user has neither set memory aside for copies nor limited the disk's.
func (c Caps) frugal() bool { return !c.Diskless && c.AutoMemory && c.Disk == 0 }

// Set is every copy on a node. It is a transfer.Holder to the node's peers.
type Set struct {
	*board.Board
	Caps  Caps
	Pool  *tier.Pool
	Cache *Cache
	Disk  *tier.Disk // nil on a diskless node
	// Packing reports whether the node's ranks have yet to finish their bundle of a call. It is called with the board's lock held.
	Packing func(run bundle.Hash, seq uint64) bool

	serving    Turns
	reading    *semaphore.Weighted // bounds the threads that a hung disk can hold
	background sync.WaitGroup      // goroutines that touch the disk
	delivered  atomic.Int64
	cramped    atomic.Int32 // restores that wait for a buffer
	silent     atomic.Bool  // a probe has hung
	removing   atomic.Int32 // files that are dropped, and still take room

	refusals, ownRefusals refusals // of others' bundles, and of this node's

	// The board's lock guards what follows.
	all         map[uint64]*Holding
	arriving    map[*Intake]int64 // the packed bytes of the offers that were accepted into memory
	lodgers     map[*lodger]bool
	wanted      uint64 // how often the ranks have needed their buffers
	job         sizing.Job
	claims      map[uint32]tier.Claim
	stockedFor  string // a run
	damage      []*pb.Damage
	damageCount uint64
	damageNews  sched.Signal
}

// Open returns a set with no copies. Those on the disk come with Mount.
func Open(b *board.Board, caps Caps) (_ *Set, err error) {
	b.Sched.Diskless = caps.Diskless
	set := &Set{
		Board: b, Caps: caps, serving: NewTurns(b.Sched), all: map[uint64]*Holding{}, reading: semaphore.NewWeighted(int64(16 + runtime.NumCPU())),
		arriving: map[*Intake]int64{}, lodgers: map[*lodger]bool{}, Packing: func(bundle.Hash, uint64) bool { return false },
	}
	set.Cache = &Cache{set: set}
	// Memory that the user has not asked for is for copies, if there is no disk, and not for spare buffers.
	set.Pool = tier.Limits{Bytes: caps.Memory, Lean: caps.AutoMemory, Life: b.Life}.NewPool(b.Sched, set.Wake.Fire)
	go set.trimRooms()
	if !caps.Diskless {
		if set.Disk, err = tier.OpenDisk(caps.Dir, caps.Disk, set.Wake.Fire); err != nil {
			return nil, err
		}
		set.Disk.Sched, set.Disk.Rooms = b.Sched, set.Pool.Rooms
	}
	return set, nil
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
		set.Lock()
		for _, file := range found.Files {
			set.hold(&Holding{Index: file.Index, root: file.Index.Root(), File: file, versions: versions.In(file.Index)})
		}
		set.Unlock()
		for id, cause := range found.Damaged {
			set.ReportDamage(id, set.Name, cause)
		}
		set.background.Go(set.tendDisk)
		set.background.Go(set.markFiles)
		go set.probeFiles()
		inherited := set.files()
		set.background.Go(func() { set.scrubFiles(inherited) })
	}
	return records, nil
}

// HasRanksBesides reports whether other ranks than these are connected. The caller holds the board's lock.
func (set *Set) HasRanksBesides(spans []*pb.Span) bool {
	for rank := range set.claims {
		if !ranks.Contains(spans, rank) {
			return true
		}
	}
	return false
}

// Claim gives the needs of the ranks on this node. The caller holds the board's lock.
func (set *Set) Claim(claims map[uint32]tier.Claim, keep, copies int) {
	set.job = sizing.Job{Ranks: len(claims), Keep: keep, Copies: copies, Diskless: set.Caps.Diskless}
	for _, c := range claims {
		set.job.State += tier.Round(c.Bytes)
	}
	set.claims = claims
	set.Pool.Claim(claims)
	set.Pool.Expect(set.job)
	if set.Disk != nil {
		set.Disk.Expect(len(claims) > 0)
	}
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
	report.Usage.OwnRefusals = set.ownRefusals.count.Load()
	report.Usage.Refusals = set.refusals.count.Load() + report.Usage.OwnRefusals
	report.Usage.MemoryUsed, report.Usage.MemoryCap = set.Pool.Usage()
	report.Usage.MemoryRoom, report.Usage.KeeperRoom = set.Pool.Room(), set.KeeperRoom()
	if set.Disk != nil {
		report.Usage.DiskUsed, report.Usage.DiskCap = set.Disk.Usage()
		if err := set.Disk.Trouble(); err != nil {
			report.DiskTrouble = board.Text(err)
		} else if set.silent.Load() { // or else the leader would send each repair back to this disk
			report.DiskTrouble = board.Text(errSilentDisk)
		}
	}
	report.Holdings = make([]*pb.Holding, 0, len(set.all))
	for _, h := range set.all {
		report.Holdings = append(report.Holdings, set.list(h))
	}
	for _, c := range set.Cache.all() {
		report.Cached = append(report.Cached, c.Index.ID)
	}
}

// list returns the same message for as long as it is true, which a session need not look into.
func (set *Set) list(h *Holding) *pb.Holding {
	inMemory, old := h.File == nil || set.InBuffers(h.Index), h.listed
	if old == nil || old.InMemory != inMemory || old.InTheWay != h.inTheWay || old.Inherited != h.inherited || old.Thinned != h.thinned {
		h.listed = &pb.Holding{
			Bundle: h.Index.ID, Root: h.root, Run: h.Index.Run, Seq: h.Index.Seq,
			Synced: h.File != nil, InMemory: inMemory, Lent: set.lent(h), InTheWay: h.inTheWay, Inherited: h.inherited, Thinned: h.thinned,
			Versions: h.versions, PackedBytes: h.packed,
		}
	}
	return h.listed
}

// Obey follows the board's orders. The caller holds its lock.
func (set *Set) Obey() {
	set.Cache.follow(set.Orders.Cached)
	for _, id := range set.Orders.Drop {
		if h := set.all[id]; h != nil && (!h.inherited || slices.Contains(set.Orders.Disinherited, id)) {
			h.toCache = set.Cache.wants(h.Index) && !set.lent(h)
			set.Drop(id)
		}
	}
	set.Pool.ExpectRestore(set.Orders.LargestBundle)
	tier.LeftoverOf(set.Pool).Forgo(set.Orders.Keeper)
	set.dropStored()
	set.inherit()
	set.markThinned(set.Orders.Thinned, true)
	set.markThinned(set.Orders.Lasting, false)
	set.forgetSeen()
}

// markThinned lets a later epoch tell the drain's copies from those of a checkpoint whose record is away.
func (set *Set) markThinned(ids []uint64, thinned bool) {
	for _, id := range ids {
		if h := set.all[id]; h != nil && h.thinned != thinned {
			h.thinned = thinned
			set.Notify()
		}
	}
}

// LacksDisk reports whether copies of so much state would take memory that the user has not set aside for them.
func (set *Set) LacksDisk(state int64) bool {
	return set.Caps.frugal() && state > smallBundle && set.Disk.Trouble() != nil
}

// dropStored frees a frugal node's memory for the next checkpoint. It leaves that to the leader if the copies there are small.
func (set *Set) dropStored() {
	var kept int64
	for _, h := range set.all {
		if h.Kept != nil {
			kept += h.Index.Bytes()
		}
	}
	for _, id := range set.Orders.Dispensable {
		if h := set.all[id]; h != nil && h.Kept != nil && set.Caps.frugal() && kept > smallBundle {
			set.Drop(id)
		}
	}
}

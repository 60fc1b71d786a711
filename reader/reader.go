// Package reader reads durable checkpoints from a store, with no cluster. Any
// process can read any part of a global array, or of any rank.
// Every byte is verified against the commit record.
//
// A running job deletes its older checkpoints, so pin one that takes long to read.
package reader

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/store"
)

var (
	// ErrNotFound marks a checkpoint, rank or region that the store does not have.
	ErrNotFound = errors.New("not found")
	// ErrCorrupt marks stored bytes that failed to verify.
	ErrCorrupt = bundle.ErrCorrupt
)

// Checkpoint is one durable checkpoint. Its methods may be called concurrently.
type Checkpoint struct {
	ID    uint64
	Step  int64
	Job   string
	Ranks int
	Taken time.Time
	// Label is the name that SCR or VeloC gave it, if any.
	Label string
	// PassedOver says that the job went back to an earlier checkpoint, and did not go on from this one.
	PassedOver bool
	// Digest is a hash of all that was saved. It tells apart checkpoints of two stores that have one ID.
	Digest string

	store   store.Store
	atlas   *pb.Atlas
	owners  []int32 // for each rank, its place in bundles
	bundles []part
	recent  recent
}

// part is a bundle, whose index is read at its first use.
type part struct {
	key    string
	root   []byte
	mu     sync.Mutex
	layout *bundle.Layout

	named     *bundle.Shard        // the last in which a name was looked up
	positions map[string]int       // of its regions
	blocks    map[string][]blockAt // by global array
}

// Region is a memory region or a file of one rank.
type Region struct {
	Name  string
	Bytes int64
	File  bool
	// Description gives the element type, shape and order, if the program did, in lines of key=value.
	Description string
}

// Open returns a durable checkpoint of the store at location, a path or s3://BUCKET/PREFIX.
// ID 0 is the newest. If that one is lost, Open fails, as a restore does.
func Open(ctx context.Context, location string, id uint64) (*Checkpoint, error) {
	return openWith(location, func(st store.Store) (*Checkpoint, error) { return open(ctx, st, id) })
}

// OpenStep returns the newest durable checkpoint of a step. It never takes one that the job has left behind,
// since the job's own of that step may be out of sight. Open takes that by its ID.
func OpenStep(ctx context.Context, location string, step int64) (*Checkpoint, error) {
	return openWith(location, func(st store.Store) (*Checkpoint, error) {
		view, err := ledger.ReadView(ctx, st)
		if err != nil {
			return nil, err
		}
		log := view.Ledger
		var steps []int64
		var lost, left uint64
		for _, d := range slices.Backward(log.Durable) {
			switch record, err := ledger.FindListed(ctx, st, log, d); {
			case err != nil:
				return nil, err
			case record == nil && !d.Lost && !leftBehind(log, d): // it may be of this step, and newer than another that is
				_, err := ledger.ReadManifest(ctx, st, d)
				return nil, errcode.New(errcode.Lost, "the step of checkpoint %d is not known (%w); run `kedge verify`, or name a checkpoint by its ID", d.Id, cmp.Or(err, ErrNotFound))
			case record == nil:
			case record.Step != step:
				steps = append(steps, record.Step)
			case leftBehind(log, d):
				left = cmp.Or(left, d.Id)
			case ledger.Usable(ctx, st, d):
				return newCheckpoint(st, log, d, record)
			default:
				lost = d.Id
			}
		}
		if lost != 0 {
			return nil, errcode.New(errcode.Lost, "a whole copy of the job's own checkpoint of step %d, %d, is %w in the store; "+
				"put its files back and run `kedge verify`, or name another by its ID", step, lost, ErrNotFound)
		} else if left != 0 {
			return nil, errcode.New(errcode.Invalid, "the job's own checkpoint of step %d is %w in the store; "+
				"checkpoint %d has that step, but was passed over, so name it by its ID if you mean it", step, ErrNotFound, left)
		}
		return nil, errcode.New(errcode.Invalid, "step %d %w among those of the durable checkpoints, %v; `kedge list` shows them all", step, ErrNotFound, steps)
	})
}

func openWith(location string, open func(store.Store) (*Checkpoint, error)) (*Checkpoint, error) {
	st, err := store.Open(location)
	if err != nil {
		return nil, err
	}
	c, err := open(st)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("store %s: %w", location, err), st.Close())
	}
	return c, nil
}

func open(ctx context.Context, st store.Store, id uint64) (*Checkpoint, error) {
	// A log that does not match the data may call an old checkpoint the newest, or list one that is gone. An ID still names the same one.
	view, doubt := ledger.ReadView(ctx, st)
	if err := cmp.Or(doubt, view.Unsettled()); view.Ledger == nil || id == 0 && err != nil {
		return nil, err
	}
	entry, err := choose(ctx, st, view.Ledger, id)
	if err != nil {
		return nil, cmp.Or(doubt, err)
	}
	record, err := ledger.ReadManifest(ctx, st, entry)
	if err != nil {
		return nil, cmp.Or(doubt, err)
	}
	return newCheckpoint(st, view.Ledger, entry, record)
}

func leftBehind(log *pb.Ledger, d *pb.DurableEntry) bool {
	return d.PassedOver && !log.Rejoined()(d.Id)
}

func newCheckpoint(st store.Store, log *pb.Ledger, entry *pb.DurableEntry, record *pb.Record) (c *Checkpoint, err error) {
	c = &Checkpoint{ID: record.Id, Step: record.Step, Job: record.Job, Ranks: int(record.Size),
		Label: record.Label, PassedOver: leftBehind(log, entry), Taken: time.UnixMilli(record.TakenUnixMs), store: st, atlas: record.Atlas, bundles: make([]part, len(record.Bundles))}
	digest := sha256.New()
	for i, b := range record.Bundles {
		digest.Write(b.Root)
		c.bundles[i].key, c.bundles[i].root = ledger.BundleKey(entry.Dir, i, b.Id), b.Root
	}
	c.Digest = hex.EncodeToString(digest.Sum(nil))
	c.owners, err = ranks.Owners(record.Bundles, record.Size)
	return c, err
}

// choose allows a lost checkpoint by its ID, since its other ranks may be whole.
func choose(ctx context.Context, st store.Store, log *pb.Ledger, id uint64) (*pb.DurableEntry, error) {
	var ids []uint64
	for _, d := range slices.Backward(log.Durable) {
		whole := id == 0 && !d.PassedOver && ledger.Usable(ctx, st, d)
		if whole && d.Id < log.Floor {
			return nil, errcode.New(errcode.Lost, "a whole copy of the newest checkpoint, %d, is %w in the store; "+
				"put its files back and run `kedge verify`, or name an older one, such as %d", log.Floor, ErrNotFound, d.Id)
		} else if d.Id == id || whole {
			return d, nil
		}
		ids = append(ids, d.Id)
	}
	if id == 0 {
		return nil, errcode.New(errcode.Invalid, "durable checkpoint %w; check the store's path, or run `kedge drain --wait` while the cluster is up", ErrNotFound)
	}
	return nil, errcode.New(errcode.Invalid, "checkpoint %d %w among the durable ones, %v; `kedge list` shows them all, and `kedge pin ID` makes a saved one durable", id, ErrNotFound, ids)
}

// Close ends the use of the store.
func (c *Checkpoint) Close() error { return c.store.Close() }

// Regions lists a rank's regions and files.
func (c *Checkpoint) Regions(ctx context.Context, rank int) ([]Region, error) {
	s, err := c.shard(ctx, rank)
	if err != nil {
		return nil, err
	}
	regions := make([]Region, len(s.Regions))
	for i, r := range s.Regions {
		regions[i] = Region{r.Name, r.Bytes, r.File, r.Description}
	}
	return regions, nil
}

// shard is one rank's part of a bundle.
type shard struct {
	*bundle.Shard
	layout *bundle.Layout
	part   *part
}

func (s *shard) position(name string) (int, bool) {
	p := s.part
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.named != s.Shard {
		// One search is cheaper than a map, which pays only if this shard is asked again.
		p.named, p.positions = s.Shard, nil
		i := slices.IndexFunc(s.Regions, func(r bundle.Region) bool { return r.Name == name })
		return i, i >= 0
	}
	if p.positions == nil {
		p.positions = make(map[string]int, len(s.Regions))
		for i, r := range slices.Backward(s.Regions) {
			p.positions[r.Name] = i
		}
	}
	i, found := p.positions[name]
	return i, found
}

func (c *Checkpoint) shard(ctx context.Context, rank int) (*shard, error) {
	if rank < 0 || rank >= c.Ranks {
		return nil, errcode.New(errcode.Invalid, "rank %d %w: checkpoint %d has ranks 0 to %d", rank, ErrNotFound, c.ID, c.Ranks-1)
	}
	p := &c.bundles[c.owners[rank]]
	layout, err := c.layout(ctx, p)
	if err != nil {
		return nil, err
	}
	s := layout.Index.Shard(uint32(rank))
	if s == nil {
		return nil, explain(p.key, fmt.Errorf("%w: it lacks rank %d", ErrCorrupt, rank))
	}
	return &shard{s, layout, p}, nil
}

func (c *Checkpoint) layout(ctx context.Context, p *part) (*bundle.Layout, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.layout == nil {
		layout, err := bundle.Open(bundle.InStore(ctx, c.store, p.key))
		if err == nil && !bytes.Equal(layout.Index.Root(), p.root) {
			err = fmt.Errorf("%w: it is not the bundle that the commit record names", ErrCorrupt)
		}
		if err != nil {
			return nil, explain(p.key, err)
		}
		p.layout = layout
	}
	return p.layout, nil
}

func explain(key string, err error) error {
	switch {
	case errors.Is(err, ErrCorrupt):
		return errcode.New(errcode.Lost, "%s is %w; `kedge verify` mends it if a node has a copy", key, err)
	case errors.Is(err, fs.ErrNotExist):
		return errcode.New(errcode.Lost, "%s is gone; if the job is running, pin a checkpoint before reading it: %w", key, err)
	}
	return fmt.Errorf("read %s: %w", key, err)
}

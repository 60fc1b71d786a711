package reader

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// bundlesAtOnce hides the store's latency without crowding it.
const bundlesAtOnce = 8

// Array is a global array, or one rank's region seen as an array.
type Array struct {
	Name      string  `json:"name"`
	Type      string  `json:"type"` // as NumPy spells it; "|u1" for plain bytes and files
	Shape     []int64 `json:"shape"`
	Fortran   bool    `json:"fortran"` // it is quickest to read with its first index varying fastest
	Bytes     int64   `json:"bytes"`
	Same      bool    `json:"same"`      // on every rank that has it
	Uncovered bool    `json:"uncovered"` // some cells are in no block
	// Value says what the bytes stand for, if the program saved something other than an array.
	// internal/format/bundle-format.md lists the words.
	Value string `json:"value"`
	// Output says that it is Kedge's own record of the job's outputs, and no part of the program's state.
	Output bool `json:"output,omitempty"`
}

func arrayOf(a *pb.Array) Array {
	return Array{a.Name, cmp.Or(a.Type, "|u1"), append([]int64{}, a.Shape...), a.Fortran, a.Bytes, a.Same, a.Uncovered, a.Value, a.Output}
}

// Range is Count indexes of one dimension, from Start and Step apart.
type Range struct{ Start, Count, Step int64 }

// Slice picks cells of an array, and says how to lay them out.
type Slice struct {
	Ranges  []Range // one for each dimension; nil is all of the array
	Fortran bool    // the first index varies fastest
}

// Arrays lists the global arrays, by name.
func (c *Checkpoint) Arrays() (arrays []Array) {
	for _, a := range c.atlas.GetArrays() {
		arrays = append(arrays, arrayOf(a))
	}
	return arrays
}

// Portable reports whether global arrays are all that the checkpoint holds, so that it can be restored on any layout.
func (c *Checkpoint) Portable() bool { return arrays.Portable(c.atlas) }

// Global reports whether the region is a block of a global array, or the same on every rank.
func (r Region) Global() bool {
	block, _ := arrays.Parse(r.stored())
	return block != nil
}

func (r Region) stored() bundle.Region {
	return bundle.Region{Name: r.Name, Bytes: r.Bytes, Description: r.Description}
}

// Array returns the region as an array of its own, with any halo.
func (r Region) Array() Array {
	array := arrayOf(arrays.Alone(r.stored()).Describe())
	block, _ := arrays.Parse(r.stored())
	array.Output = block != nil && block.Output
	return array
}

// ReadArray fills dst with a slice of a global array. It reads only the chunks that
// have cells of it, each once. Cells that are in no block are left as they were.
func (c *Checkpoint) ReadArray(ctx context.Context, name string, slice Slice, dst []byte) error {
	array := arrays.Find(c.atlas, name)
	if array == nil {
		return errcode.New(errcode.Invalid, "array %q %w in checkpoint %d; `kedge show` lists its arrays", name, ErrNotFound, c.ID)
	}
	target, err := slice.target(array, dst)
	if err != nil || len(dst) == 0 {
		return err
	}
	plan := arrays.NewPlan(c.atlas, []*arrays.Target{target})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bundlesAtOnce)
	for _, position := range arrays.NewRouter(c.atlas).Holding(array, target.Window.Box) {
		group.Go(func() error {
			p := &c.bundles[position]
			layout, err := c.layout(ctx, p)
			if err != nil {
				return err
			}
			blocks, err := p.blocksOf(name)
			if err != nil {
				return err
			}
			reads, err := plan.Reads(blocks)
			if err != nil {
				return err
			}
			return c.take(ctx, p.key, layout, reads, len(dst))
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("array %q: %w", name, err)
	}
	return plan.Complete()
}

// blockAt is a region's place in a bundle's index.
type blockAt struct{ shard, region int32 }

// blocksOf returns the bundle's index, which must have been read, with only one array's regions.
// It parses the descriptions once, and not again for each of thousands of arrays.
func (p *part) blocksOf(array string) (*bundle.Index, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := p.layout.Index.Shards
	if p.blocks == nil {
		blocks := map[string][]blockAt{}
		for i := range all {
			for j, r := range all[i].Regions {
				if b, err := arrays.Parse(r); err != nil {
					return nil, err
				} else if b != nil {
					blocks[b.Array] = append(blocks[b.Array], blockAt{int32(i), int32(j)})
				}
			}
		}
		p.blocks = blocks
	}
	var shards []bundle.Shard
	for _, at := range p.blocks[array] {
		whole := all[at.shard]
		region := whole.Regions[at.region]
		if len(shards) == 0 || shards[len(shards)-1].Rank != whole.Rank {
			whole.Regions = nil
			shards = append(shards, whole)
		}
		last := &shards[len(shards)-1]
		last.Regions = append(last.Regions, region)
	}
	return &bundle.Index{Shards: shards}, nil
}

// ReadSlice is ReadArray for one rank's region, as Region.Array describes it.
func (c *Checkpoint) ReadSlice(ctx context.Context, rank int, name string, slice Slice, dst []byte) error {
	s, region, err := c.region(ctx, rank, name)
	if err != nil {
		return err
	}
	block := arrays.Alone(region)
	target, err := slice.target(block.Describe(), dst)
	if err != nil {
		return err
	}
	reads := arrays.Reads{}
	reads.Add(s.Shard, block.MoveTo(target.Window), target)
	return c.take(ctx, s.part.key, s.layout, reads, len(dst))
}

func (s Slice) target(array *pb.Array, dst []byte) (*arrays.Target, error) {
	if len(array.Shape) > arrays.MaxDims {
		if s.Ranges == nil && s.Fortran == array.Fortran && int64(len(dst)) == array.Bytes {
			return &arrays.Target{Array: array.Name, Window: &arrays.Window{}, Memory: &dst}, nil
		}
		return nil, errcode.New(errcode.Invalid, "%q has over %d dimensions, so it cannot be sliced; read all of it, in its own order", array.Name, arrays.MaxDims)
	} else if s.Ranges != nil && len(s.Ranges) != len(array.Shape) {
		return nil, errcode.New(errcode.Invalid, "%q has %d dimensions, not %d", array.Name, len(array.Shape), len(s.Ranges))
	}
	w := &arrays.Window{Box: arrays.Box{Dims: len(array.Shape)}, Fortran: s.Fortran}
	bytes := arrays.ElementBytes(array.Type)
	for d, extent := range array.Shape {
		r := Range{0, extent, 1}
		if s.Ranges != nil {
			r = s.Ranges[d]
		}
		if r.Count <= 1 {
			r.Step = 1
		}
		if r.Start < 0 || r.Count < 0 || r.Step < 1 || r.Start > extent || r.Count > 0 && (r.Start == extent || r.Count-1 > (extent-1-r.Start)/r.Step) {
			return nil, errcode.New(errcode.Invalid, "the range %+v does not fit dimension %d of %q, whose shape is %v", r, d, array.Name, array.Shape)
		}
		w.Box.Lo[d], w.Box.Hi[d], w.Step[d] = r.Start, r.Start+(r.Count-1)*r.Step+1, r.Step
		bytes *= r.Count
	}
	if bytes != int64(len(dst)) {
		return nil, errcode.New(errcode.Invalid, "that slice of %q takes %d bytes, not %d", array.Name, bytes, len(dst))
	}
	return &arrays.Target{Array: array.Name, Window: w, Memory: &dst}, nil
}

// take reads, verifies and copies from the chunks of one bundle, for a slice of so many bytes.
func (c *Checkpoint) take(ctx context.Context, key string, layout *bundle.Layout, reads arrays.Reads, bytes int) error {
	return c.eachChunk(ctx, key, layout, reads.Refs(), 16, bytes < bundle.ChunkBytes, func(ref bundle.Ref, chunk []byte) error {
		reads[ref].Take(chunk)
		return nil
	})
}

package arrays

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// MaxArrays bounds the arrays that reports and records list. A checkpoint with more lists none, and is bound to its layout.
const MaxArrays = 4096

// chart gathers the parts of arrays, from ranks or from bundles, and refuses those that disagree.
type chart struct {
	arrays      map[string]*charted
	undescribed string
	outputs     bool // some array was one
	ownOutputs  bool // see bindOutputs
	name        func(owner uint32) string
}

type charted struct {
	*pb.Array
	first uint32 // the owner whose description it is
	parts []owned
	key   []byte // is equal for arrays that have the same parts
}

// owned is some boxes of one rank or one bundle.
type owned struct {
	owner uint32
	boxes func() []Box
}

func (c *chart) add(array *pb.Array, part owned) (*charted, error) {
	known := c.arrays[array.Name]
	c.outputs = c.outputs || array.Output
	if known == nil && len(c.arrays) == MaxArrays || known != nil && known.Output && array.Output && known.Sum != array.Sum {
		c.bindOutputs()
		known = c.arrays[array.Name]
	}
	switch {
	case array.Output && c.ownOutputs:
		c.undescribed = cmp.Or(c.undescribed, array.Name)
		return &charted{}, nil
	case known == nil:
		known = &charted{Array: proto.CloneOf(array), first: part.owner}
		c.arrays[array.Name] = known
	case !alike(known.Array, array) || (unit(known.Array) == "") != (unit(array) == ""):
		return nil, errcode.New(errcode.Invalid, "%s describes %q as %s, but %s as %s; describe it alike everywhere",
			c.name(known.first), array.Name, spell(known.Array), c.name(part.owner), spell(array))
	case known.Sum != array.Sum:
		return nil, errcode.New(errcode.Invalid, "%q is declared the same on every rank, but %s and %s hold different bytes; make them equal, padding included, or describe it as blocks",
			array.Name, c.name(known.first), c.name(part.owner))
	}
	if hasScale(array) {
		known.Value = array.Value
	}
	known.Fortran, known.Halo = known.Fortran || array.Fortran, max(known.Halo, array.Halo)
	known.parts, known.key = append(known.parts, part), binary.AppendUvarint(known.key, uint64(part.owner))
	return known, nil
}

// bindOutputs takes the outputs off the chart. While they are few and each has a name of its own, any
// rank of any layout can take one over. Otherwise they are the ranks' own, and bind the checkpoint to its layout.
func (c *chart) bindOutputs() {
	if c.ownOutputs {
		return
	}
	c.ownOutputs = true
	for _, name := range slices.Sorted(maps.Keys(c.arrays)) {
		if c.arrays[name].Output {
			c.undescribed = cmp.Or(c.undescribed, name)
			delete(c.arrays, name)
		}
	}
}

// finish lists the arrays. It has tile make a tiling for the first of those that are divided alike.
func (c *chart) finish(tile func(*charted) (*pb.Tiling, error)) (*pb.Atlas, error) {
	all := &pb.Atlas{Undescribed: c.undescribed, Outputs: c.outputs}
	tilings := map[string]uint32{}
	for _, name := range slices.Sorted(maps.Keys(c.arrays)) {
		a := c.arrays[name]
		index, known := tilings[string(a.key)]
		if !known {
			tiling, err := tile(a)
			if err != nil {
				return nil, err
			}
			index = uint32(len(all.Tilings))
			tilings[string(a.key)], all.Tilings = index, append(all.Tilings, tiling)
		}
		a.Tiling, all.Arrays = index, append(all.Arrays, a.Array)
	}
	if len(all.Arrays) > MaxArrays {
		return crowded(all), nil
	}
	return all, nil
}

func (a *charted) boxes() (boxes []Box, owners []uint32) {
	for _, p := range a.parts {
		for _, b := range p.boxes() {
			boxes, owners = append(boxes, b), append(owners, p.owner)
		}
	}
	return boxes, owners
}

func (c *chart) checkApart(a *charted, boxes []Box, owners []uint32) error {
	if i, j, found := overlap(boxes); found {
		return errcode.New(errcode.Invalid, "blocks of %q overlap: %s and %s both have the cells %v, counted from 0; check their offsets and halos, since each cell belongs to one block",
			a.Name, c.name(owners[i]), c.name(owners[j]), boxes[i].Shared(&boxes[j]))
	}
	return nil
}

// addBlock adds one rank's block, with the given cells. Their box may be empty, and then says where a halo is.
func (c *chart) addBlock(rank uint32, b *Block, cells Box) error {
	empty := b.Extent.Cells() == 0
	a, err := c.add(b.Describe(), owned{rank, func() []Box {
		if empty {
			return nil
		}
		return []Box{cells}
	}})
	if err == nil {
		a.key = strconv.AppendBool(appendBox(a.key, &cells), empty)
	}
	return err
}

func appendBox(key []byte, b *Box) []byte {
	key = append(key, byte(b.Dims))
	for d := range b.Dims {
		key = binary.AppendVarint(binary.AppendVarint(key, b.Lo[d]), b.Hi[d])
	}
	return key
}

func rankChart() *chart {
	return &chart{arrays: map[string]*charted{}, name: func(rank uint32) string { return fmt.Sprint("rank ", rank) }}
}

// Of returns the atlas of one bundle. It fails if the shards' descriptions overlap or contradict each other.
func Of(shards []bundle.Shard) (*pb.Atlas, error) {
	c := rankChart()
	for _, s := range shards {
		for _, r := range s.Regions {
			b, err := Parse(r)
			switch {
			case err != nil:
				err = errcode.New(errcode.Invalid, "on rank %d, %w; protect it again", s.Rank, err)
			case b == nil:
				c.undescribed = cmp.Or(c.undescribed, r.Name)
			case b.Same:
				err = c.addBlock(s.Rank, b, Box{})
			default:
				err = c.addBlock(s.Rank, b, b.Interior)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	all, err := c.finish(func(a *charted) (*pb.Tiling, error) {
		if a.Same {
			return pack(&pb.Tiling{}, 0, []Box{{}}), nil
		}
		boxes, owners := a.boxes()
		if err := c.checkApart(a, boxes, owners); err != nil {
			return nil, err
		}
		return pack(&pb.Tiling{}, 0, merge(boxes)), nil
	})
	if all.GetCrowd() != nil {
		err = c.checkEven(len(shards))
	}
	return all, err
}

// Join returns a checkpoint's atlas from those of its bundles, which name describes by position. It
// fails if they overlap or contradict each other. What the earlier atlas has is not checked again.
func Join(bundles []*pb.Atlas, name func(position uint32) string, earlier *pb.Atlas) (*pb.Atlas, error) {
	c := &chart{arrays: map[string]*charted{}, name: name}
	for position, b := range bundles {
		c.undescribed, c.outputs = cmp.Or(c.undescribed, b.GetUndescribed()), c.outputs || b.GetOutputs()
		if len(c.arrays) > MaxArrays {
			continue
		}
		for _, array := range b.GetArrays() {
			a, err := c.add(array, owned{uint32(position), func() []Box { return unpack(b.Tilings[array.Tiling]) }})
			if err != nil {
				return nil, err
			}
			a.key = binary.AppendUvarint(a.key, uint64(array.Tiling))
		}
	}
	var covered []int64 // cells, by tiling
	all, err := c.finish(func(a *charted) (*pb.Tiling, error) {
		boxes, owners := a.boxes()
		tiling := &pb.Tiling{}
		var cells int64
		var key []byte
		for i := range boxes {
			key = appendBox(key[:0], &boxes[i])
			tiling.Digest, cells = tiling.Digest+xxh3.Hash(key), cells+boxes[i].Cells()
		}
		covered = append(covered, cells)
		for start, end := 0, 0; start < len(boxes); start = end {
			for end < len(boxes) && owners[end] == owners[start] {
				end++
			}
			pack(tiling, owners[start], cover(boxes[start:end]))
		}
		if a.Same || slices.ContainsFunc(earlier.GetTilings(), func(t *pb.Tiling) bool { return t.Digest == tiling.Digest }) {
			return tiling, nil
		}
		return tiling, c.checkApart(a, boxes, owners)
	})
	if all.GetCrowd() != nil || err == nil && slices.ContainsFunc(bundles, func(b *pb.Atlas) bool { return b.GetCrowd() != nil }) {
		return crowded(all), compareCrowds(bundles, name)
	}
	for _, a := range all.GetArrays() {
		if !a.Same {
			whole := Whole(a.Shape)
			if a.Uncovered = covered[a.Tiling] < whole.Cells(); a.Uncovered {
				a.Cells = covered[a.Tiling]
			}
		}
	}
	return all, err
}

// pack adds an owner's boxes to a tiling.
func pack(t *pb.Tiling, owner uint32, boxes []Box) *pb.Tiling {
	for _, b := range boxes {
		t.Dimensions, t.Owners = uint32(b.Dims), append(t.Owners, owner)
		for d := range b.Dims {
			t.Bounds = append(t.Bounds, b.Lo[d], b.Hi[d]-b.Lo[d])
		}
	}
	return t
}

func unpack(t *pb.Tiling) []Box {
	boxes, bounds := make([]Box, len(t.Owners)), t.Bounds
	for i := range boxes {
		b := &boxes[i]
		b.Dims = int(t.Dimensions)
		for d := range b.Dims {
			b.Lo[d], b.Hi[d], bounds = bounds[0], bounds[0]+bounds[1], bounds[2:]
		}
	}
	return boxes
}

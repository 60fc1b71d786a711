package arrays

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// Portable reports whether a checkpoint with this atlas can be restored on any layout.
func Portable(a *pb.Atlas) bool { return len(a.GetArrays()) > 0 && a.Undescribed == "" }

// Fits returns an error unless a run may go on with the saved job that the orders name, if they name one.
func Fits(saved *pb.Orders, job string, size uint32) error {
	switch {
	case saved.Job == "":
	case saved.Job != job:
		return errcode.New(errcode.Mismatch, "the store holds job %q, not %q; use that name or another store, or discard its checkpoints with `kedge reset`", saved.Job, job)
	case saved.Size != size && saved.Size != 0:
		return SizeError(job, saved.Size, size, saved.Undescribed)
	}
	return nil
}

// SizeError refuses a number of ranks for a checkpoint that is not portable. Its undescribed region may be unknown.
func SizeError(job string, saved, size uint32, undescribed string) error {
	what := "its regions do"
	if undescribed != "" {
		what = fmt.Sprintf("its region or file %q does", undescribed)
	}
	return errcode.New(errcode.Mismatch, "job %q was saved with %d ranks, not %d, and %s not have a place in a global array; launch %d. "+
		"A checkpoint in which every region is a block, or the same on every rank, resumes on any number, unless it has over %d arrays; "+
		"to divide this one by hand, use `kedge export` and `kedge import`", job, saved, size, what, saved, MaxArrays)
}

// Find returns the array with this name, or nil.
func Find(a *pb.Atlas, name string) *pb.Array {
	if i, found := slices.BinarySearchFunc(a.GetArrays(), name, func(a *pb.Array, name string) int { return strings.Compare(a.Name, name) }); found {
		return a.Arrays[i]
	}
	return nil
}

// Accepts returns an error unless the checkpoint with this atlas can fill a block of another layout.
func Accepts(saved *pb.Atlas, b *Block) error {
	array := Find(saved, b.Array)
	switch {
	case saved.GetCrowd() != nil:
		return errcode.New(errcode.Mismatch, "%q lies elsewhere than it did in the checkpoint, which has over %d arrays; restore on the saved layout, merge some, and save again", b.Array, MaxArrays)
	case saved.GetUndescribed() != "":
		return errcode.New(errcode.Mismatch, "%q lies elsewhere than it did in the checkpoint, whose region or file %q does not say where in a global array it lies; "+
			"restore on the saved layout, describe every region, and save again", b.Array, saved.Undescribed)
	case array == nil:
		return errcode.New(errcode.Mismatch, "the checkpoint has no array %q; leave a new array out of the restore, and see `kedge show` for what it has", b.Array)
	case !alike(array, b.Describe()):
		return errcode.New(errcode.Mismatch, "%q is %s, but was saved as %s; restore into an array like the saved one, and convert that", b.Array, spell(b.Describe()), spell(array))
	}
	return nil
}

// Wish returns boxes that cover the blocks, with their halos. The saved atlas must accept each.
func Wish(blocks iter.Seq[*Block]) (*pb.Atlas, error) {
	c := rankChart()
	var halo int64
	for b := range blocks {
		if b.Same {
			b = &Block{Array: b.Array, Same: true} // its name is all that matters
		}
		cells := b.Interior
		halo = max(halo, b.widestHalo())
		if cells.Cells() == 0 {
			cells = b.Extent
		}
		if err := c.addBlock(0, b, cells); err != nil {
			return nil, err
		}
	}
	return c.finish(func(a *charted) (*pb.Tiling, error) {
		if a.Same {
			return &pb.Tiling{}, nil
		}
		// Interiors share faces, so they merge. Blocks with their halos would not.
		boxes, _ := a.boxes()
		boxes = cover(merge(boxes))
		for i := range boxes {
			boxes[i].widen(halo)
		}
		return pack(&pb.Tiling{}, 0, boxes), nil
	})
}

// Router finds the bundles of one checkpoint that hold given cells. It is not safe for concurrent use.
type Router struct {
	saved *pb.Atlas
	trees map[uint32]*tree // by tiling
	// unlisted is the number of bundles, if any of them may have blocks with no interior that the atlas leaves out.
	unlisted int
}

// NewRouter takes a record's atlas.
func NewRouter(saved *pb.Atlas) *Router { return &Router{saved: saved, trees: map[uint32]*tree{}} }

// NewHaloRouter is NewRouter for wishes with halos. A record from before release 0.4.0 does not list the blocks that are all halo.
func NewHaloRouter(record *pb.Record) *Router {
	r := NewRouter(record.Atlas)
	if record.EpochNonce == 0 {
		r.unlisted = len(record.Bundles)
	}
	return r
}

// Route returns the positions of the bundles that a wish needs, in order. Of those that have an
// array that is the same on every rank it takes one, by seed unless one is needed anyway.
func (r *Router) Route(wish *pb.Atlas, seed uint64) []int {
	needed := map[int]bool{}
	done := map[[3]int64]bool{}
	var choices [][]uint32
	for _, wanted := range wish.GetArrays() {
		saved := Find(r.saved, wanted.Name)
		pair := [3]int64{int64(wanted.Tiling), int64(saved.GetTiling()), (1 + saved.GetHalo()) * min(wanted.Halo, 1)}
		if saved == nil || done[pair] {
			continue
		}
		done[pair] = true
		if saved.Same {
			choices = append(choices, r.saved.Tilings[saved.Tiling].Owners)
			continue
		}
		for _, box := range unpack(wish.Tilings[wanted.Tiling]) {
			if wanted.Halo > 0 { // a halo may take cells from a saved one
				r.findUnlisted(saved, &box, needed)
				box.widen(saved.Halo)
			}
			r.find(saved, &box, needed)
		}
	}
	for _, owners := range choices {
		if !slices.ContainsFunc(owners, func(position uint32) bool { return needed[int(position)] }) {
			needed[int(owners[seed%uint64(len(owners))])] = true
		}
	}
	return slices.Sorted(maps.Keys(needed))
}

// Holding returns the positions of the bundles that may have cells of an array in box, in order.
func (r *Router) Holding(array *pb.Array, box Box) []int {
	if array.Same {
		return []int{int(r.saved.Tilings[array.Tiling].Owners[0])}
	}
	needed := map[int]bool{}
	r.find(array, &box, needed)
	return slices.Sorted(maps.Keys(needed))
}

// findUnlisted adds every bundle that may have an unlisted block, if the box has cells that no saved interior is known to have.
func (r *Router) findUnlisted(array *pb.Array, box *Box, needed map[int]bool) {
	whole := Whole(array.Shape)
	if within := box.Shared(&whole); array.Uncovered || within.Cells() < box.Cells() {
		for position := range r.unlisted {
			needed[position] = true
		}
	}
}

func (r *Router) find(array *pb.Array, box *Box, needed map[int]bool) {
	tiling := r.saved.Tilings[array.Tiling]
	if r.trees[array.Tiling] == nil {
		boxes := unpack(tiling)
		for i := range boxes {
			// A block with no interior must be found too, since it has a halo.
			for b, d := &boxes[i], 0; d < b.Dims; d++ {
				b.Hi[d] = max(b.Hi[d], b.Lo[d]+1)
			}
		}
		r.trees[array.Tiling] = newTree(boxes)
	}
	r.trees[array.Tiling].find(box, func(i int) { needed[int(tiling.Owners[i])] = true })
}

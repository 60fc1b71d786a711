package arrays

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Shared returns the arrays of the program's state that any rank can load, whichever saved them.
// A checkpoint that is bound to its layout has none.
func Shared(a *pb.Atlas) []*pb.Array {
	if !Portable(a) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(a.Arrays), (*pb.Array).GetOutput)
}

// Unloaded names the shared arrays of which a run is not known to have all that was saved, given how many cells of each it loaded.
func Unloaded(a *pb.Atlas, loaded map[string]int64) (names []string) {
	for _, array := range Shared(a) {
		if cells, named := loaded[array.Name]; !named || cells < savedCells(a, array) {
			names = append(names, array.Name)
		}
	}
	return names
}

func savedCells(a *pb.Atlas, array *pb.Array) (cells int64) {
	switch {
	case array.Same:
		return 0
	case !array.Uncovered:
		whole := Whole(array.Shape)
		return whole.Cells()
	case array.Cells > 0:
		return array.Cells
	}
	// Release 0.5.0 kept no count. Its boxes have more cells than were saved only where a bundle had too many to list.
	for _, box := range unpack(a.Tilings[array.Tiling]) {
		cells += box.Cells()
	}
	return cells
}

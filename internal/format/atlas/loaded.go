package atlas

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
		if cells, named := loaded[array.Name]; !named || !isAll(array, cells) {
			names = append(names, array.Name)
		}
	}
	return names
}

func isAll(array *pb.Array, cells int64) bool {
	switch {
	case array.Same:
		return true
	case array.Uncovered:
		return array.Cells > 0 && cells >= array.Cells
	}
	whole := Whole(array.Shape)
	return cells >= whole.Cells()
}

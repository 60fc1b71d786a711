// Package versions reads which names and versions a VeloC program's checkpoint holds.
// The library of every release marks each with a region, which client/veloc/entries.h describes.
package versions

import (
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

const marker = ":veloc1@"

// In returns the versions in a bundle, which are the same for all of a checkpoint's ranks. The result is never nil.
func In(x *bundle.Index) *pb.Versions {
	found := &pb.Versions{}
	if len(x.Shards) == 0 {
		return found
	}
	for _, region := range x.Shards[0].Regions {
		name, rest, marks := strings.Cut(region.Name, marker)
		if !marks || region.File {
			continue
		}
		digits, _, _ := strings.Cut(rest, "/")
		if number, err := strconv.ParseInt(digits, 10, 64); err == nil {
			found.Names = append(found.Names, &pb.Version{Name: name, Number: number})
			found.Own = name // the call's own marker is the last
		}
	}
	slices.SortFunc(found.Names, func(a, b *pb.Version) int { return strings.Compare(a.Name, b.Name) })
	return found
}

// Missing reports whether a record is from before records had versions, and its bundles may have some.
// Release 0.1.0 wrote neither labels nor atlases, and later ones label each of VeloC's checkpoints.
func Missing(r *pb.Record) bool { return r.Versions == nil && (r.Label != "" || r.Atlas == nil) }

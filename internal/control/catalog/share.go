package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"halyard.example/kedge/internal/format/pb"
)

// Most of a record describes the job's arrays, and is the same from one checkpoint to the next.
// Every voter holds the record of every pin, so records share those parts.

// Share replaces the parts of record that earlier has too with earlier's. Nothing else may be using record. Earlier may be nil.
func Share(record, earlier *pb.Record) {
	record.Floats = shared(record.Floats, earlier.GetFloats(), (*pb.Floats).GetName)
	if a := record.Atlas; a != nil {
		a.Arrays = shared(a.Arrays, earlier.GetAtlas().GetArrays(), (*pb.Array).GetName)
		a.Tilings = shared(a.Tilings, earlier.GetAtlas().GetTilings(), (*pb.Tiling).GetDigest)
	}
	if record.Run != 0 { // a rollback's bundles are its source's
		shareBundles(record.Bundles, earlier.GetBundles())
	}
}

// shareBundles relies on a node's having the same ranks and partners from one checkpoint to the next.
func shareBundles(bundles, earlier []*pb.Bundle) {
	known := make(map[uint32]*pb.Bundle, len(earlier))
	for _, b := range earlier {
		known[firstRank(b)] = b
	}
	for _, b := range bundles {
		same := known[firstRank(b)]
		if slices.EqualFunc(b.Ranks, same.GetRanks(), func(x, y *pb.Span) bool { return x.First == y.First && x.Count == y.Count && x.Stride == y.Stride }) {
			b.Ranks = same.GetRanks()
		}
		b.Holders = sameList(b.Holders, same.GetHolders())
	}
}

func firstRank(b *pb.Bundle) uint32 {
	if len(b.Ranks) == 0 {
		return 0
	}
	return b.Ranks[0].First
}

func shared[T any, P interface {
	*T
	proto.Message
}, K comparable](parts, earlier []P, key func(P) K) []P {
	known := make(map[K]P, len(earlier))
	for _, p := range earlier {
		known[key(p)] = p
	}
	for i, p := range parts {
		if same := known[key(p)]; same != nil && proto.Equal(p, same) {
			parts[i] = same
		}
	}
	return sameList(parts, earlier)
}

func sameList[P comparable](parts, earlier []P) []P {
	if slices.Equal(parts, earlier) {
		return earlier
	}
	return parts
}

// Image returns c in a form in which it can be sent without copying what its records share. Nothing else may use c during the call.
func (c Catalog) Image() *pb.Image {
	image := &pb.Image{Catalog: c.Clone().message()}
	arrays, tilings, floats := listIn(&image.Arrays), listIn(&image.Tilings), listIn(&image.Floats)
	for _, k := range image.Catalog.Checkpoints {
		record := shallow(k.Record)
		parts := &pb.Image_Parts{Floats: floats(record.Floats)}
		if record.Floats = nil; record.Atlas != nil {
			a := shallow(record.Atlas)
			parts.Arrays, parts.Tilings = arrays(a.Arrays), tilings(a.Tilings)
			record.Atlas, a.Arrays, a.Tilings = a, nil, nil
		}
		k.Record, image.Parts = record, append(image.Parts, parts)
	}
	return image
}

// FromImage undoes Image, for one that was sent. It uses the image up.
func FromImage(image *pb.Image) Catalog {
	var earlier *pb.Record
	for i, k := range image.Catalog.Checkpoints {
		record, parts := k.Record, image.Parts[i]
		record.Floats = sameList(pick(image.Floats, parts.Floats), earlier.GetFloats())
		if a := record.Atlas; a != nil {
			a.Arrays = sameList(pick(image.Arrays, parts.Arrays), earlier.GetAtlas().GetArrays())
			a.Tilings = pick(image.Tilings, parts.Tilings)
		}
		earlier = record
	}
	return Catalog{(*State)(image.Catalog)}
}

// listIn returns a function that gives the positions of parts in list, and adds those that it lacks.
func listIn[P comparable](list *[]P) func(parts []P) []uint32 {
	known := map[P]uint32{}
	return func(parts []P) []uint32 {
		positions := make([]uint32, len(parts))
		for i, p := range parts {
			position, listed := known[p]
			if !listed {
				position = uint32(len(*list))
				known[p], *list = position, append(*list, p)
			}
			positions[i] = position
		}
		return positions
	}
}

func pick[P any](list []P, positions []uint32) []P {
	parts := make([]P, len(positions))
	for i, position := range positions {
		parts[i] = list[position]
	}
	return parts
}

// shallow returns a copy of m that shares the values of its fields.
func shallow[M proto.Message](m M) M {
	from := m.ProtoReflect()
	to := from.New()
	from.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		to.Set(field, value)
		return true
	})
	to.SetUnknown(from.GetUnknown())
	return to.Interface().(M)
}

package atlas

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// crowded returns an atlas without its arrays. To keep some would give a reader arrays that lack the blocks of other bundles.
func crowded(a *pb.Atlas) *pb.Atlas {
	c := &pb.Atlas{Undescribed: a.Undescribed, Outputs: a.Outputs, Crowd: &pb.Crowd{}}
	for _, array := range a.Arrays {
		c.Undescribed = cmp.Or(c.Undescribed, array.Name)
		if array.Same {
			c.Crowd.Names += xxh3.HashString(array.Name)
			c.Crowd.Sums += xxh3.HashStringSeed(array.Name, array.Sum)
		}
	}
	return c
}

// compareCrowds returns an error if two bundles declare the same arrays the same on every rank, and differ in them.
func compareCrowds(bundles []*pb.Atlas, name func(position uint32) string) error {
	first := map[uint64]int{}
	for position, b := range bundles {
		if b.GetCrowd() == nil {
			continue
		}
		if other, seen := first[b.Crowd.Names]; !seen {
			first[b.Crowd.Names] = position
		} else if bundles[other].Crowd.Sums != b.Crowd.Sums {
			return errcode.New(errcode.Invalid, "an array is declared the same on every rank, but %s and %s hold different bytes; make them equal, padding included, or describe it as blocks",
				name(uint32(other)), name(uint32(position)))
		}
	}
	return nil
}

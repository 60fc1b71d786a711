package arrays

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// crowded returns an atlas without its arrays. To keep some would give a reader arrays that lack the blocks of other bundles.
func crowded(a *pb.Atlas) *pb.Atlas {
	c := &pb.Atlas{Undescribed: a.Undescribed, Outputs: a.Outputs, Crowd: &pb.Crowd{}}
	for _, array := range a.Arrays {
		c.Undescribed = cmp.Or(c.Undescribed, array.Name)
		c.Crowd.Names += xxh3.HashString(array.Name)
		c.Crowd.Sums += xxh3.HashStringSeed(array.Name, array.Sum)
	}
	return c
}

// errUnevenCrowd keeps a rank from being told that the checkpoint lacks an array which only other ranks saved.
var errUnevenCrowd = errcode.New(errcode.Invalid, "a checkpoint can have over %d described arrays only if every rank has each of them; give the blocks of one array one array name, or merge some", MaxArrays)

// checkEven returns an error unless each of so many ranks has every array.
func (c *chart) checkEven(ranks int) error {
	for _, a := range c.arrays {
		if len(slices.CompactFunc(slices.Clone(a.parts), func(p, q owned) bool { return p.owner == q.owner })) != ranks {
			return errUnevenCrowd
		}
	}
	return nil
}

// compareCrowds returns an error unless all bundles have the same arrays, and agree on those that are the same on every rank.
func compareCrowds(bundles []*pb.Atlas, name func(position uint32) string) error {
	first := bundles[0].GetCrowd()
	for position, b := range bundles {
		if b.GetCrowd() == nil || b.Crowd.Names != first.Names {
			return errUnevenCrowd
		} else if b.Crowd.Sums != first.Sums {
			return errcode.New(errcode.Invalid, "an array is declared the same on every rank, but %s and %s hold different bytes; make them equal, padding included, or describe it as blocks",
				name(0), name(uint32(position)))
		}
	}
	return nil
}

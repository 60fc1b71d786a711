package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestACoverNeedsItsRacksAndTwoZones(t *testing.T) {
	a1, a2, a3, b1 := Place{"a1", "a"}, Place{"a2", "a"}, Place{"a3", "a"}, Place{"b1", "b"}
	x, y := Place{Rack: "x"}, Place{Rack: "y"}
	for _, c := range []struct {
		copies, lacks    int
		holders          []Place
		helpful, useless []Place
	}{
		{2, 2, nil, []Place{a1, x}, nil},
		{2, 1, []Place{x, x}, []Place{y, a1}, []Place{x}},
		{2, 0, []Place{x, y}, []Place{a1}, []Place{x, y}},
		{2, 1, []Place{a1}, []Place{b1, x}, []Place{a1, a2}},
		{2, 1, []Place{a1, a2, a3}, []Place{b1}, []Place{{"a4", "a"}}},
		{2, 0, []Place{a1, a2, a3, b1}, nil, []Place{a1}},
		{3, 2, []Place{a1}, []Place{a2, b1}, []Place{a1}},
		{3, 1, []Place{a1, a2}, []Place{b1}, []Place{a3}},
		{3, 1, []Place{a1, b1}, []Place{a2, x}, []Place{b1}},
		{3, 0, []Place{a1, a2, b1}, nil, nil},
	} {
		cover := NewCover(c.copies, c.holders...)
		assert.Equal(t, c.lacks, cover.Lacks(), "%+v", c)
		for _, p := range c.helpful {
			assert.True(t, cover.Helps(p), "%v for %+v", p, c)
		}
		for _, p := range c.useless {
			assert.False(t, cover.Helps(p), "%v for %+v", p, c)
		}
	}
}

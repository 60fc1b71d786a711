package legs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// named returns a VeloC checkpoint with the versions of the names a, b and so on. A 0 leaves that name out, and the last was written last.
func named(numbers ...int64) *pb.Mark {
	m := &pb.Mark{Step: numbers[len(numbers)-1], Versions: &pb.Versions{}}
	for i, n := range numbers {
		if n != 0 {
			m.Versions.Names = append(m.Versions.Names, &pb.Version{Name: string(rune('a' + i)), Number: n})
		}
	}
	return m
}

func TestMarksAreComparedNameByName(t *testing.T) {
	for name, c := range map[string]struct {
		base, now     *pb.Mark
		ahead, behind bool
		step          int64
	}{
		"nothing yet":                 {nil, nil, false, false, 0},
		"a first checkpoint":          {nil, &pb.Mark{}, true, false, 0},
		"a reset":                     {&pb.Mark{}, nil, false, true, 0},
		"the same step again":         {&pb.Mark{Id: 1, Step: 5}, &pb.Mark{Id: 2, Step: 5}, false, false, 5},
		"an earlier step":             {&pb.Mark{Step: 5}, &pb.Mark{Step: 4}, false, true, 4},
		"the same versions again":     {named(100, 1), named(100, 1), false, false, 100},
		"both names rise":             {named(100, 1), named(200, 2), true, false, 200},
		"a new name below an old one": {named(500), named(500, 10), true, false, 10},
		"it rises":                    {named(500, 10), named(500, 20), true, false, 20},
		"it falls":                    {named(500, 10), named(500, 5), false, true, 5},
		"one rises and one falls":     {named(100, 2), named(200, 1), false, true, 200},
		"the old name is dropped":     {named(500, 10), named(0, 20), true, false, 20},
		"another name replaces all":   {named(500), named(0, 20), false, true, 20},
		"a base with only a step":     {&pb.Mark{Step: 100}, named(100, 1), false, false, 100},
	} {
		require.Equal(t, []any{c.ahead, c.behind, c.step}, []any{IsAhead(c.now, c.base), IsBehind(c.now, c.base), StepSince(c.now, c.base)}, name)
	}
}

package save

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCompressionIsChosenWhereItPays(t *testing.T) {
	const raw = 1000
	for name, c := range map[string]struct {
		packed, stored     int64
		tail               time.Duration
		short, wantedAfter bool
	}{
		"a slow link":                  {500, 500, 4 * time.Second, false, true},
		"a slow link, after a raw one": {500, raw, 8 * time.Second, false, true},
		"a fast link":                  {500, 500, 50 * time.Millisecond, false, false},
		"a fast link, after a raw one": {500, raw, 300 * time.Millisecond, false, false},
		"a fast link, little memory":   {500, raw, 300 * time.Millisecond, true, true},
		"noise":                        {950, 950, 8 * time.Second, true, false},
	} {
		var choice choice
		require.True(t, choice.packs(false), "the first save")
		var tried trial
		tried.raw.Store(raw)
		tried.packed.Store(c.packed)
		tried.took.Store(int64(time.Second))
		choice.note(&tried, raw, c.stored, 4, c.tail)
		assert.Equal(t, c.wantedAfter, choice.packs(c.short), name)
	}
}

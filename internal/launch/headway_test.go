package launch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestOnlyADrainThatRepeatsItsFailureIsInVain(t *testing.T) {
	for name, c := range map[string]struct {
		problem string
		done    []int64 // at each minute
		want    time.Duration
	}{
		"a full store":                 {"full", []int64{9, 0, 9, 0, 9, 0, 9}, 4 * time.Minute},
		"after some bundles":           {"full", []int64{9, 5, 9, 7, 5, 9, 5, 9}, 5 * time.Minute},
		"no write has failed":          {"", []int64{9, 0, 9, 0, 9, 0, 9}, 0},
		"two failures":                 {"full", []int64{9, 0, 3, 6, 9, 0, 1}, 0},
		"a slow try after failures":    {"full", []int64{9, 0, 9, 0, 9, 0, 1, 2, 3, 4}, 0},
		"other streams keep their way": {"full", []int64{90, 0, 9, 0, 9, 0, 9, 8, 20, 18, 30, 28, 40}, 0},
	} {
		var b setbacks
		var vain time.Duration
		for i, done := range c.done {
			now := start.Add(time.Duration(i) * time.Minute)
			b.update(now, start, nil)
			vain = b.update(now, start, &pb.Status{StoreError: c.problem, Drain: &pb.DrainStatus{Id: 1, BytesDone: done}})
		}
		require.Equal(t, c.want, vain, name)
	}
}

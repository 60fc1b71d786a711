package holdings

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

func TestReadsTakeTurnsButNoneKeepsOneForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := NewTurns(sched.New()).Limit(func(context.Context, *bundle.Index, bundle.Ref) (bundle.Packed, func(), error) {
			return bundle.Packed{}, func() {}, nil
		})
		began := time.Now()
		take := func() func() {
			_, release, err := read(t.Context(), &bundle.Index{}, bundle.Ref{})
			require.NoError(t, err)
			return release
		}
		for range leastTurns {
			take()()
			defer take()()
		}
		require.Zero(t, time.Since(began))
		take()()
		require.Equal(t, longestTurn, time.Since(began))
	})
}

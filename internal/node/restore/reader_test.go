package restore

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
)

func TestARanksReaderWaitsLongerWhileNodesLosePackets(t *testing.T) {
	for _, c := range []struct {
		lossy, background bool
		seconds           float64
	}{{false, false, 3}, {true, false, 60}, {true, true, 3}} {
		synctest.Test(t, func(t *testing.T) {
			src := &Sources{Board: board.New(t.Context(), "here", nil), Patience: 3 * time.Second}
			src.Orders.Lossy = c.lossy
			r := src.NewReader(&Known{}, &Tally{}, func() *pb.Source { return &pb.Source{Bundle: &pb.Bundle{}} })
			r.Background = c.background
			began := time.Now()
			err := r.persist(t.Context(), func(t *try) (bool, error) {
				t.answers["node holder"] = io.EOF
				return false, nil
			})
			require.ErrorAs(t, err, new(*UnreachedError))
			require.InDelta(t, c.seconds, time.Since(began).Seconds(), 1)
		})
	}
}

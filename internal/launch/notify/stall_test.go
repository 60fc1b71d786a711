package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestALastDrainThatGetsOnIsNoStall(t *testing.T) {
	for name, c := range map[string]struct {
		ranks          uint32
		moves, alarmAt time.Duration
	}{
		"a last drain":                 {moves: 3 * time.Hour, alarmAt: 4 * time.Hour},
		"a drain beside a running job": {ranks: 1, moves: 3 * time.Hour, alarmAt: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			start := time.Now()
			s, age := &Stall{since: start}, time.Duration(0)
			for due := false; !due; age += 5 * time.Second {
				s.Follow(&pb.Status{Run: &pb.RunStatus{Connected: c.ranks}, Drain: &pb.DrainStatus{Id: 1, BytesDone: int64(min(age, c.moves))}}, start.Add(age))
				_, due = s.check(start.Add(age))
			}
			require.InDelta(t, c.alarmAt.Minutes(), age.Minutes(), 2)
		})
	}
}

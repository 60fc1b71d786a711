package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// The store log cannot say that it was deleted, since an older one was still being drained.
func TestACheckpointThatWasDeletedDuringADrainIsNeverListedAsLost(t *testing.T) {
	r := &teller{cast: newCast(t), saved: map[int64]*pb.Record{}}
	r.start("first", "", []string{"a", "b"})
	r.launch()
	r.taskTime = time.Hour
	for step := range int64(4) {
		r.save(1+step, nil)
	}
	r.s.pass(5 * time.Second)
	deleted := r.saved[2]
	require.Nil(t, r.s.c.cat.Find(deleted.Id))
	r.disks["a"].Records = append(r.disks["a"].Records, deleted.Id) // as on a node that had left by then
	r.disks["b"].Records = nil
	r.start("second", "", []string{"a", "b"})
	for range 60 {
		r.s.pass(time.Second)
		for _, k := range r.s.c.reporter.List() {
			require.NotEqual(t, pb.StateLost, k.State, "step %d", k.Step)
		}
	}
	require.Equal(t, []string{"3 saved", "4 saved"}, r.do([]string{"list"}))
}

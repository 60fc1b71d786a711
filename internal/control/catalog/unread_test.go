package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// A job stops in the middle of its fourth round of names, with a pin in the middle of the second. Whichever one
// checkpoint the next epoch then finds unread or lost, retention deletes nothing that it had kept.
func TestNothingIsDeletedBecauseACheckpointCannotBeRead(t *testing.T) {
	j, versions := newJob(retention.Rule{Last: 1}), map[string]int64{}
	for i := range 11 {
		j.saveName(versions, []string{"air", "ice", "sea"}[i%3], int64(1+i/3))
		if i == 4 {
			j.do(t, &pb.Command{Verb: pb.Command_PIN, Id: j.head.Id})
		}
		for range 4 {
			j.drain()
		}
		j.collect()
	}
	require.Len(t, j.Checkpoints, 4)
	for i := range j.Checkpoints {
		for _, unread := range []bool{false, true} {
			next := j.Clone()
			k := next.Checkpoints[i]
			if k.Health.Lost = true; unread {
				k.Record = &pb.Record{Id: k.Record.Id}
			}
			require.Empty(t, next.Policy().Retained(j.limits, notLost).Collect, "number %d, unread: %v", i, unread)
		}
	}
}

// Its neighbours go in time, and so does the month before it, so only its own step can tell.
func TestAnUnreadCheckpointIsMissedOnlyIfTheRuleNamesItsStep(t *testing.T) {
	for _, purged := range []int64{100, 110} {
		j := newJob(retention.Rule{Last: 3, Terms: []retention.Term{{Steps: 100, Count: 3}}})
		goOn := func(to int64) {
			j.save(to-j.head.Step, 0)
			j.drain()
			j.drain()
			j.collect()
		}
		var id uint64
		for _, step := range []int64{100, 110, 120} {
			if goOn(step); step == purged {
				id = j.head.Id
			}
		}
		delete(j.history, id)
		for _, step := range []int64{130, 140, 200, 210, 300, 400, 500} {
			j.reallocate()
			goOn(step)
			require.Equal(t, purged == 100 && step < 400, j.Policy().Retained(j.limits, notLost).Misses(id), "step %d, at step %d", purged, step)
		}
	}
}

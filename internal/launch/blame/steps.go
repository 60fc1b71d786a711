package blame

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

func isNoStep(f pb.Blame_Fault) bool { return f == pb.Blame_NO_STEP }

// Probed takes in an empty step on slots. If it has failed, refusing are the nodes that the scheduler has named.
// A step is cheap and does not depend on the program, so one failure is evidence enough.
func (j *Judge) Probed(now time.Time, slots []string, failed bool, refusing []string, spares func(nodes []string) bool) {
	j.slots = slots
	trials := j.trials(isNoStep)
	switch {
	case !failed:
		j.conclude(trials, pb.Blame_BLAMED, "steps start without it")
	case len(refusing) == 0 || len(refusing) > few(len(slots)):
		j.conclude(trials, pb.Blame_CLEARED, "no step starts without it either")
	case spares(refusing): // a spare that refuses steps too is as bad, so the trials go on
		var nodes []*dossier
		for _, node := range refusing {
			nodes = append(nodes, j.open(now, node, pb.Blame_NO_STEP))
		}
		j.evict(nodes, "Slurm cannot start a step there")
	}
}

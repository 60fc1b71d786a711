package run

import (
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/run/script"
)

// mustUseStep reports whether a Slurm script's plain srun would start other ranks than the job's. With --launcher, the user vouches for them.
func (s *site) mustUseStep() bool {
	return s.launcher == mpi.Script && !s.Launcher && (s.Spares > 0 || s.Ranks > 1 || s.reserve != nil || len(s.Hosts) > 0) // a program of one rank needs no srun
}

// admitSet does for a watched program, which calls no agent, what agents do for an unplaced run.
// Files on the nodes go back to their slots, and a rank elsewhere would silently lose its own, so there --launcher is not enough.
func (s *site) admitSet(onNodes bool) error {
	bySlot := onNodes && s.launcher == mpi.Script && s.inSlurm() && len(s.shape.Names) > 1
	if (s.mustUseStep() || bySlot) && !script.HasNote(s.scratch, script.StepStarted) {
		return rankenv.ErrUnplaced
	}
	return s.admitBlocks(onNodes)
}

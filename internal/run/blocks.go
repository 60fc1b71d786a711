package run

import (
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/run/script"
)

var (
	errOutputsWouldStay = errcode.New(errcode.Unsafe, "in a job of over %d ranks, a spare moves the ranks of other nodes too, "+
		"and they would leave their outputs behind; write the files of --output to storage that the nodes share", mpi.MaxListed)
	errRanksWouldStray = errcode.New(errcode.Unsafe, "in a job of over %d ranks, Slurm chooses which nodes get more of them, "+
		"so a rank could miss the restart files on its node; give each node of a program the same number of ranks and CPUs, "+
		"or write the files to storage that the nodes share", mpi.MaxListed)
)

// admitBlocks refuses a large watched job whose ranks could be parted from files on their nodes.
func (s *site) admitBlocks(filesOnNodes bool) error {
	hasSpares := s.Spares > 0 || s.reserve != nil
	switch {
	case hasSpares && s.localOutputs.Load() && script.HasNote(s.scratch, script.DealtInBlocks):
		return errOutputsWouldStay
	case filesOnNodes && script.HasNote(s.scratch, script.DealtUnevenly):
		return errRanksWouldStray
	}
	return nil
}

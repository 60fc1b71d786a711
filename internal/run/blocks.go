package run

import (
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/mpi"
)

// A launcher with too many ranks to list leaves these files in the scratch directory.
const dealtInBlocks, dealtUnevenly = "dealt-in-blocks", "dealt-unevenly"

var (
	errOutputsWouldStay = errcode.New(errcode.Unsafe, "in a job of over %d ranks, a spare moves the ranks of other nodes too, "+
		"and they would leave their outputs behind; write the files of --output to storage that the nodes share", mpi.MaxListed)
	errRanksWouldStray = errcode.New(errcode.Unsafe, "in a job of over %d ranks, Slurm chooses which nodes get more of them, "+
		"so a rank could miss the restart files on its node; give each node of a program the same number of ranks and CPUs, "+
		"or write the files to storage that the nodes share", mpi.MaxListed)
)

func noteDealing(scratch string, d mpi.Dealing) error {
	if d == mpi.ByList {
		return nil
	}
	if err := os.WriteFile(filepath.Join(scratch, dealtInBlocks), nil, 0o600); err != nil || d == mpi.EvenBlocks {
		return err
	}
	return os.WriteFile(filepath.Join(scratch, dealtUnevenly), nil, 0o600)
}

// admitBlocks refuses a large watched job whose ranks could be parted from files on their nodes.
func (s *site) admitBlocks(filesOnNodes bool) error {
	hasSpares := s.Spares > 0 || s.reserve != nil
	switch {
	case hasSpares && s.localOutputs.Load() && hasNote(s.scratch, dealtInBlocks):
		return errOutputsWouldStay
	case filesOnNodes && hasNote(s.scratch, dealtUnevenly):
		return errRanksWouldStray
	}
	return nil
}

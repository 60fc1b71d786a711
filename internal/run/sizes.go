package run

import (
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/launch/mpi"
)

// checkSizes refuses sizes for a job whose ranks Kedge could not divide anew.
func checkSizes(c *Config) error {
	if len(c.Sizes) == 0 {
		return nil
	}
	for i, size := range c.Sizes[1:] {
		if before := c.Sizes[i]; size >= 100 && size < 1000 && size > 8*before {
			return errcode.New(errcode.Invalid, "--sizes has %d,%d, which may be one number or two: write no comma after the thousands, and put the largest size first", before, size)
		}
	}
	l := mpi.LauncherOf(c.Command[0])
	switch {
	case slices.Min(c.Sizes) < 1 || slices.Max(c.Sizes) > ranks.Max:
		return errcode.New(errcode.Invalid, "--sizes takes numbers of ranks between 1 and %d, as in --sizes 1024,960,896", ranks.Max)
	case c.watching():
		return errcode.New(errcode.Invalid, "--sizes needs a program whose regions are blocks, and --watch saves files; leave one of the two out")
	case c.Ensemble.Place != "":
		return errcode.New(errcode.Invalid, "a member of an ensemble keeps its size; leave out --sizes")
	case l > mpi.Script && len(l.Programs(c.Command[1:])) > 1:
		return errcode.New(errcode.Invalid, "--sizes cannot be shared among several programs; leave it out")
	}
	return nil
}

// checkShape does the same once the site is known.
func checkShape(s *site) error {
	if len(s.Sizes) > 0 && s.slurm != nil && len(s.slurm.Job()) > 1 {
		return errcode.New(errcode.Invalid, "--sizes does not work in a heterogeneous Slurm job; leave it out, or ask for one component")
	}
	return nil
}

// launcherArgs returns the launcher's arguments for so many ranks. They lack the number, if the user's is another.
func launcherArgs(s *site, size int) ([]string, error) {
	if len(s.Sizes) == 0 || mpi.Ranks(s.Command) == size {
		return s.Command[1:], nil
	}
	command, err := mpi.Uncounted(s.Command)
	if err != nil {
		return nil, err
	}
	return command[1:], nil
}

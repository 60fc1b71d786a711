package launch

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// launcher is the kind of program that starts a job's ranks.
type launcher int

const (
	none     launcher = iota // the supervisor does
	script                   // some command, which is only given variables
	srun                     // Slurm's own
	mpirun                   // MPICH, Intel MPI and their kin, which pass on the whole environment
	openMPI                  // passes on only the variables that it is told to
	openMPI5                 // and takes only one machine file
)

var beforeVersion5 = regexp.MustCompile(`\) [1-4]\.`)

func launcherOf(c *Config) launcher {
	// Debian installs mpirun.openmpi and mpiexec.mpich beside the plain names.
	name, _, _ := strings.Cut(filepath.Base(c.Command[0]), ".")
	switch {
	case name == "srun":
		return srun
	case name == "mpirun" || name == "mpiexec":
		version, _ := exec.Command(c.Command[0], "--version").Output()
		switch {
		case !bytes.Contains(version, []byte("open-mpi.org")):
			return mpirun
		case beforeVersion5.Match(version):
			return openMPI
		}
		return openMPI5
	case c.Launcher || c.inSlurm():
		return script
	}
	return none
}

// Package mpi reads the command lines of mpirun and srun, and makes an mpirun start its ranks on given hosts.
package mpi

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"regexp"
)

// Launcher is the kind of program that starts a job's ranks.
type Launcher int

const (
	None     Launcher = iota // the supervisor does
	Script                   // some command, which is only given variables
	Srun                     // Slurm's own
	Mpirun                   // MPICH, Intel MPI and their kin, which pass on the whole environment
	OpenMPI                  // passes on only the variables that it is told to
	OpenMPI5                 // and takes only one machine file
)

var beforeVersion5 = regexp.MustCompile(`\) [1-4]\.`)

// knownEnding matches those under which MPI libraries install their launchers, as in mpirun.openmpi. mpirun.sh is somebody's script.
var knownEnding = regexp.MustCompile(`\.(openmpi|ompi|mpich|mvapich|hydra|gforker|intel|impi)[0-9.]*$`)

func nameOf(command string) string { return knownEnding.ReplaceAllString(filepath.Base(command), "") }

// syntaxOf is LauncherOf for a caller that only reads the command's numbers of ranks. It runs nothing.
func syntaxOf(command string) Launcher {
	return map[string]Launcher{"srun": Srun, "mpirun": OpenMPI, "mpiexec": OpenMPI}[nameOf(command)]
}

// LauncherOf tells a launcher by its name and version. Any other command is None.
func LauncherOf(command string) Launcher {
	switch nameOf(command) {
	case "srun":
		return Srun
	case "mpirun", "mpiexec":
		version, _ := exec.Command(command, "--version").Output()
		switch {
		case !bytes.Contains(version, []byte("open-mpi.org")):
			return Mpirun
		case beforeVersion5.Match(version):
			return OpenMPI
		}
		return OpenMPI5
	}
	return None
}

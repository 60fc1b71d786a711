// Package mpi reads the command lines of mpirun and srun, and makes an mpirun start its ranks on given hosts.
package mpi

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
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

// nameOf drops the ending with which Debian installs mpirun.openmpi and mpiexec.mpich beside the plain names.
func nameOf(command string) string {
	name, _, _ := strings.Cut(filepath.Base(command), ".")
	return name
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

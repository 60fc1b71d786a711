package launch

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// launcher is the kind of program that starts a job's ranks.
type launcher int

const (
	none    launcher = iota // the supervisor does
	script                  // some command, which is only given variables
	srun                    // reads its placement from the environment
	mpirun                  // MPICH, Intel MPI and their kin, which pass on the whole environment
	openMPI                 // passes on only the variables that it is told to
)

func launcherOf(c *Config) launcher {
	// Debian installs mpirun.openmpi and mpiexec.mpich beside the plain names.
	name, _, _ := strings.Cut(filepath.Base(c.Command[0]), ".")
	switch {
	case name == "srun":
		return srun
	case name == "mpirun" || name == "mpiexec":
		version, _ := exec.Command(c.Command[0], "--version").Output()
		if bytes.Contains(version, []byte("open-mpi.org")) {
			return openMPI
		}
		return mpirun
	case c.Launcher || c.inSlurm():
		return script
	}
	return none
}

// option returns the sum of a launcher's numeric option over the programs that
// it starts (a : b), or 0. What follows a program's name is the program's.
func option(args []string, names ...string) int {
	sum, own := 0, true
	for i, arg := range args {
		name, value, joined := strings.Cut(arg, "=")
		if len(arg) > 2 && !joined && slices.Contains(names, arg[:2]) && !slices.Contains(names, arg) {
			name, value = arg[:2], arg[2:]
		} else if !joined && i+1 < len(args) {
			value = args[i+1]
		}
		switch n, err := strconv.Atoi(value); {
		case arg == ":":
			own = true
		case own && err == nil && slices.Contains(names, name):
			sum += n
		case own && isProgram(args, i):
			own = false
		}
	}
	return sum
}

// isProgram reports whether args[i] is a program, and not the value of an option
// that only looks like one, as in --map-by node.
func isProgram(args []string, i int) bool {
	wordy := []string{"map-by", "rank-by", "bind-to", "J", "job-name", "mca"}
	return (i == 0 || !slices.Contains(wordy, strings.TrimLeft(args[i-1], "-"))) && findProgram(args[i]) == nil
}

func rankOption(args []string) int { return option(args, "-n", "--n", "-np", "--np", "--ntasks") }

// placesItself reports whether a launcher's arguments already name hosts, which
// would keep a spare from taking a dead one's place.
func placesItself(args []string) (string, bool) {
	return findOption(args, "hostfile", "machinefile", "host", "hosts", "H", "nodelist", "w")
}

// findOption returns the first of a launcher's own options that has one of names.
func findOption(args []string, names ...string) (string, bool) {
	for i, arg := range args {
		name, _, _ := strings.Cut(strings.TrimLeft(arg, "-"), "=")
		if isProgram(args, i) {
			break
		} else if strings.HasPrefix(arg, "-") && slices.Contains(names, name) {
			return arg, true
		}
	}
	return "", false
}

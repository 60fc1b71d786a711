package launch

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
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

// program is one of the commands that a launcher starts as one job, as in
// `-n 3 ocean : -n 1 ice`, with the launcher's options for it.
type program struct{ options, command []string }

func programs(args []string) []program {
	var all []program
	for {
		own := args
		colon := slices.Index(args, ":")
		if colon >= 0 {
			own = args[:colon]
		}
		name := 0
		for name < len(own) && !isProgram(own, name) {
			name++
		}
		all = append(all, program{own[:name:name], own[name:]})
		if colon < 0 {
			return all
		}
		args = args[colon+1:]
	}
}

// arguments is the inverse of programs.
func arguments(all []program) (args []string) {
	for i, p := range all {
		if i > 0 {
			args = append(args, ":")
		}
		args = append(append(args, p.options...), p.command...)
	}
	return args
}

// isProgram reports whether args[i] is a program, and not the value of an option
// that only looks like one, as in --map-by node.
func isProgram(args []string, i int) bool {
	wordy := []string{"map-by", "rank-by", "bind-to", "J", "job-name", "p", "partition", "x", "launcher", "launcher-exec", "bootstrap", "bootstrap-exec",
		"prolog", "epilog", "task-prolog", "task-epilog"}
	// These take a name and a value, in two words or as NAME=VALUE.
	paired := []string{"mca", "gmca", "omca", "pmixmca", "prtemca", "env", "genv"}
	follows := func(words int, options []string) bool {
		return i >= words && strings.HasPrefix(args[i-words], "-") && slices.Contains(options, strings.TrimLeft(args[i-words], "-"))
	}
	value := follows(1, wordy) || follows(1, paired) || follows(2, paired) && !strings.Contains(args[i-1], "=")
	return !value && findProgram(args[i]) == nil
}

// cut returns the last value of an option with one of names, and p without that option.
func (p program) cut(names ...string) (value string, rest program) {
	rest.command = p.command
	for i := 0; i < len(p.options); i++ {
		arg := p.options[i]
		switch name, joined, ok := strings.Cut(arg, "="); {
		case ok && slices.Contains(names, name):
			value = joined
		case slices.Contains(names, arg) && i+1 < len(p.options):
			i++
			value = p.options[i]
		// A number follows -n in -n8, and a word does in -nolocal.
		case len(arg) > 2 && slices.Contains(names, arg[:2]) && (arg[:2] != "-n" || '0' <= arg[2] && arg[2] <= '9'):
			value = arg[2:]
		default:
			rest.options = append(rest.options, arg)
		}
	}
	return value, rest
}

// number returns an option's value, or the lower end of a range such as 2-4, or 0.
func (p program) number(names ...string) int {
	value, _ := p.cut(names...)
	value, _, _ = strings.Cut(value, "-")
	n, _ := strconv.Atoi(value)
	return max(n, 0)
}

var rankOptions = []string{"-n", "--n", "-np", "--np", "--ntasks"}

// rankOption returns how many ranks a launcher is told to start, or 0.
func rankOption(args []string) (sum int) {
	for _, p := range programs(args) {
		sum += p.number(rankOptions...)
	}
	return sum
}

// placesItself reports whether a launcher's arguments already name hosts, which
// would keep a spare from taking a dead one's place.
func placesItself(args []string) (string, bool) {
	return findOption(args, "hostfile", "machinefile", "host", "hosts", "H", "nodelist", "nodefile", "w", "F")
}

// findOption returns the first of a launcher's own options that has one of names.
func findOption(args []string, names ...string) (string, bool) {
	for _, p := range programs(args) {
		for _, arg := range p.options {
			name, _, _ := strings.Cut(strings.TrimLeft(arg, "-"), "=")
			if strings.HasPrefix(arg, "-") && slices.Contains(names, name) {
				return arg, true
			}
		}
	}
	return "", false
}

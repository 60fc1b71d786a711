package mpi

import (
	"slices"
	"strings"
)

// unknownOption stands for the number of values of an option that is in none of these lists, such as a site's own.
const unknownOption = -1

// srun's short options that need a value, and those that may have one in the same word.
const srunShortValued, srunShortOptional = "AbBcCdDeFGiJLmMnNopqrStTwWx", "IkK"

var (
	srunValued = strings.Fields(`accel-bind account acctg-freq bb bbf bcast-exclude begin chdir cluster-constraint clusters comment constraint container container-id
		core-spec cores-per-socket cpu-bind cpu-freq cpu_bind cpus-per-gpu cpus-per-task deadline delay-boot dependency dist distribution epilog
		error exclude export extra-node-info gid gpu-bind gpu-freq gpus gpus-per-node gpus-per-socket gpus-per-task gres gres-flags het-group hint
		input job-name jobid licenses mail-type mail-user mcs-label mem mem-bind mem-per-cpu mem-per-gpu mem_bind mincpus mpi msg-timeout network
		nodefile nodelist nodes ntasks ntasks-per-core ntasks-per-gpu ntasks-per-node ntasks-per-socket open-mode output pack-group partition power
		prefer priority profile prolog qos relative reservation signal slurmd-debug sockets-per-node switches task-epilog task-prolog tasks-per-node
		thread-spec threads threads-per-core time time-min tmp tres-per-task uid wait wckey`)
	// These take no value, or one only after "=".
	srunBare = strings.Fields(`bcast compress contiguous disable-status exact exclusive external-launcher help hold immediate kill-on-bad-exit label multi-prog nice
		no-allocate no-kill overcommit overlap oversubscribe preserve-env propagate pty quiet quit-on-interrupt reboot resv-ports send-libs
		spread-job test-only unbuffered usage use-min-nodes verbose version whole x11`)

	// Only those whose value may be the name of a program too.
	mpirunValued = strings.Fields("bind-to bootstrap bootstrap-exec launcher launcher-exec map-by n N np npernode ppn output-filename rank-by x")
	// These take a name and a value, in two words or as NAME=VALUE.
	mpirunPaired = strings.Fields("env genv gmca gomca gpmixmca mca omca pmixmca prtemca")
)

// option returns the options in a word that begins with a dash, and how many of the words after it are the last one's values.
func (l Launcher) option(word string, after []string) (options []string, values int) {
	name := strings.TrimLeft(word, "-")
	switch {
	case l == Srun && !strings.HasPrefix(word, "--"):
		return srunShortOptions(name)
	case strings.Contains(name, "="), l == Srun && slices.Contains(srunBare, name):
	case l == Srun && slices.Contains(srunValued, name), l != Srun && slices.Contains(mpirunValued, name):
		values = 1
	case l != Srun && slices.Contains(mpirunPaired, name):
		if values = 2; len(after) > 0 && strings.Contains(after[0], "=") {
			values = 1
		}
	case l >= OpenMPI && name == "c":
		return []string{"-n"}, 1
	default:
		values = unknownOption
	}
	return []string{word}, values
}

// srunShortOptions takes a word such as -ln2 apart.
func srunShortOptions(letters string) (options []string, values int) {
	for i, letter := range letters {
		if strings.ContainsRune(srunShortValued+srunShortOptional, letter) {
			if i == len(letters)-1 && strings.ContainsRune(srunShortValued, letter) {
				values = 1
			}
			return append(options, "-"+letters[i:]), values
		}
		options = append(options, "-"+string(letter))
	}
	return options, 0
}

// IsSrun is whether LauncherOf would say so. It runs nothing.
func IsSrun(command string) bool { return nameOf(command) == "srun" }

// SrunAbbreviates reports whether srun may read an argument as short for the long option name.
func SrunAbbreviates(arg, name string) bool {
	given, _, _ := strings.Cut(arg, "=")
	return IsUnknownToSrun(given) && strings.HasPrefix("--"+name, given)
}

// IsUnknownToSrun reports whether a word is a long option, and not the whole name of one of srun's own.
func IsUnknownToSrun(word string) bool {
	given, long := strings.CutPrefix(word, "--")
	return long && given != "" && !slices.Contains(srunValued, given) && !slices.Contains(srunBare, given)
}

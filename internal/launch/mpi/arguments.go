package mpi

import (
	"cmp"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/process"
)

// Program is one of the commands that a launcher starts as one job, as in
// `-n 3 ocean : -n 1 ice`, with the launcher's options for it.
type Program struct{ Options, Command []string }

// Programs parses a launcher's arguments.
func (l Launcher) Programs(args []string) []Program {
	var all []Program
	for {
		colon := slices.Index(args, ":")
		if colon < 0 {
			return append(all, l.program(args))
		}
		all, args = append(all, l.program(args[:colon])), args[colon+1:]
	}
}

// program begins the command at the first word that is neither an option nor its value. That need not be a file
// on this machine. Only after an option that Kedge does not know does it look for one.
func (l Launcher) program(words []string) (p Program) {
	for len(words) > 0 && strings.HasPrefix(words[0], "-") {
		if words[0] == "--" {
			return Program{append(p.Options, "--"), words[1:]}
		}
		options, values := l.option(words[0], words[1:])
		if words = words[1:]; values == unknownOption {
			values = 1
			if len(words) > 0 && (strings.HasPrefix(words[0], "-") || p.finds(words[0])) {
				values = 0
			}
		}
		values = min(values, len(words))
		p.Options, words = append(append(p.Options, options...), words[:values]...), words[values:]
	}
	return Program{slices.Clip(p.Options), words}
}

// finds reports whether a launcher with p's options would find a program of this name.
func (p Program) finds(name string) bool {
	dir, _ := p.Cut("-D", "--chdir", "-wdir", "--wdir", "-wd", "--wd")
	return process.FindProgram(name) == nil || process.FindProgram(cmp.Or(dir, ".")+string(filepath.Separator)+name) == nil
}

// Arguments is the inverse of programs.
func Arguments(all []Program) (args []string) {
	for i, p := range all {
		if i > 0 {
			args = append(args, ":")
		}
		args = append(append(args, p.Options...), p.Command...)
	}
	return args
}

// Cut returns the last value of an option with one of names, and p without that option.
func (p Program) Cut(names ...string) (value string, rest Program) {
	rest.Command = p.Command
	for i := 0; i < len(p.Options); i++ {
		arg := p.Options[i]
		switch name, joined, ok := strings.Cut(arg, "="); {
		case ok && slices.Contains(names, name):
			value = joined
		case slices.Contains(names, arg) && i+1 < len(p.Options):
			i++
			value = p.Options[i]
		// A number follows -n in -n8, and a word does in -nolocal.
		case len(arg) > 2 && slices.Contains(names, arg[:2]) && (arg[:2] != "-n" || '0' <= arg[2] && arg[2] <= '9'):
			value = arg[2:]
		default:
			rest.Options = append(rest.Options, arg)
		}
	}
	return value, rest
}

// Number returns an option's value, or the lower end of a range such as 2-4, or 0.
func (p Program) Number(names ...string) int {
	value, _ := p.Cut(names...)
	value, _, _ = strings.Cut(value, "-")
	n, _ := strconv.Atoi(value)
	return max(n, 0)
}

// RankOptions give a number of ranks.
var RankOptions = []string{"-n", "--n", "-np", "--np", "--ntasks"}

// RankOption returns how many ranks a launcher is told to start, or 0.
func (l Launcher) RankOption(args []string) (sum int) {
	for _, p := range l.Programs(args) {
		sum += p.Number(RankOptions...)
	}
	return sum
}

// PlacesItself reports whether a launcher's arguments already name hosts, which
// would keep a spare from taking a dead one's place.
func (l Launcher) PlacesItself(args []string) (string, bool) {
	if relative, _ := l.Programs(args)[0].Cut("-r", "--relative"); l == Srun && relative != "" {
		return "--relative", true
	}
	return l.findOption(args, "hostfile", "machinefile", "host", "hosts", "H", "nodelist", "nodefile", "w", "F")
}

// findOption returns the first of a launcher's own options that has one of names.
func (l Launcher) findOption(args []string, names ...string) (string, bool) {
	for _, p := range l.Programs(args) {
		for _, arg := range p.Options {
			name, _, _ := strings.Cut(strings.TrimLeft(arg, "-"), "=")
			if strings.HasPrefix(arg, "-") && slices.Contains(names, name) {
				return arg, true
			}
		}
	}
	return "", false
}

// Ranks returns how many ranks the launcher in a job's command is told to start, or 0.
func Ranks(command []string) int {
	l := syntaxOf(command[0])
	if l <= Script {
		return 0
	}
	return l.RankOption(command[1:])
}

// Launched returns the first program that the launcher in a job's command starts, with its arguments, or nil.
func Launched(command []string) []string {
	l := syntaxOf(command[0])
	if l <= Script {
		return nil
	}
	return l.Programs(command[1:])[0].Command
}

// AllLaunched is Launched for each program of a launcher.
func AllLaunched(command []string) (all [][]string) {
	for _, program := range syntaxOf(command[0]).Programs(command[1:]) {
		all = append(all, program.Command)
	}
	return all
}

// Uncounted returns a job's command without its launcher's number of ranks, so that --ranks can give another.
func Uncounted(command []string) ([]string, error) {
	if Ranks(command) == 0 {
		return command, nil
	}
	all := syntaxOf(command[0]).Programs(command[1:])
	if len(all) > 1 {
		return nil, errcode.New(errcode.Invalid, "one number of ranks cannot be shared among %d programs", len(all))
	}
	_, bare := all[0].Cut(RankOptions...)
	return slices.Concat(command[:1], bare.Options, bare.Command), nil
}

package launch

import (
	"cmp"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// program is one of the commands that a launcher starts as one job, as in
// `-n 3 ocean : -n 1 ice`, with the launcher's options for it.
type program struct{ options, command []string }

func (l launcher) programs(args []string) []program {
	var all []program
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
func (l launcher) program(words []string) (p program) {
	for len(words) > 0 && strings.HasPrefix(words[0], "-") {
		if words[0] == "--" {
			return program{append(p.options, "--"), words[1:]}
		}
		options, values := l.option(words[0], words[1:])
		if words = words[1:]; values == unknownOption {
			values = 1
			if len(words) > 0 && (strings.HasPrefix(words[0], "-") || p.finds(words[0])) {
				values = 0
			}
		}
		values = min(values, len(words))
		p.options, words = append(append(p.options, options...), words[:values]...), words[values:]
	}
	return program{slices.Clip(p.options), words}
}

// finds reports whether a launcher with p's options would find a program of this name.
func (p program) finds(name string) bool {
	dir, _ := p.cut("-D", "--chdir", "-wdir", "--wdir", "-wd", "--wd")
	return findProgram(name) == nil || findProgram(cmp.Or(dir, ".")+string(filepath.Separator)+name) == nil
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
func (l launcher) rankOption(args []string) (sum int) {
	for _, p := range l.programs(args) {
		sum += p.number(rankOptions...)
	}
	return sum
}

// placesItself reports whether a launcher's arguments already name hosts, which
// would keep a spare from taking a dead one's place.
func (l launcher) placesItself(args []string) (string, bool) {
	if relative, _ := l.programs(args)[0].cut("-r", "--relative"); l == srun && relative != "" {
		return "--relative", true
	}
	return l.findOption(args, "hostfile", "machinefile", "host", "hosts", "H", "nodelist", "nodefile", "w", "F")
}

// findOption returns the first of a launcher's own options that has one of names.
func (l launcher) findOption(args []string, names ...string) (string, bool) {
	for _, p := range l.programs(args) {
		for _, arg := range p.options {
			name, _, _ := strings.Cut(strings.TrimLeft(arg, "-"), "=")
			if strings.HasPrefix(arg, "-") && slices.Contains(names, name) {
				return arg, true
			}
		}
	}
	return "", false
}

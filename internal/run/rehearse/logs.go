package rehearse

import (
	"os"
	"regexp"
	"slices"
	"strings"
)

const (
	tailLines = 12
	// searchedLines is how far back the job's own words are looked for. Every rank may have added a backtrace to them.
	searchedLines = 100_000
)

var (
	launchersLine = regexp.MustCompile(`^(kedge|kedge run|agents|srun|slurmstepd\S*): |^$`)
	// Open MPI puts its explanations between such rules.
	rule     = strings.Repeat("-", 74)
	boxStart = regexp.MustCompile(`^(Primary job |MPI_ABORT was |(mpirun|mpiexec|orterun|prterun)\S* )`)
	// chatter matches Open MPI's other lines, MPICH's box, and the frames of a backtrace.
	chatter = regexp.MustCompile(`^\s*$|^\[[\w.-]+(:\d+\] |\]\[\[)|^\d+ total processes failed to start$|^={83}$|^=   [A-Z]|^#\d+ +0x[0-9a-f]+ in |^\tat \S+:\d+$`)
)

// showTail shows why a run ended, and returns more of its log.
func (r *rehearsal) showTail(log string, skip int) string {
	all := lines(log)
	for _, line := range cause(last(all[min(skip, len(all)):], searchedLines)) {
		r.Say("| " + line)
	}
	return strings.Join(last(all, 1000), "\n")
}

// cause picks the job's own last lines, each once, and then the launcher's. MPI's are shown only if the job said nothing.
func cause(log []string) []string {
	var own, mpi, launcher []string
	boxed, seen := false, map[string]bool{}
	for i, line := range log {
		// A model may draw rules too, so a box must speak of MPI or of its processes.
		opens := !boxed && line == rule && i+1 < len(log) && boxStart.MatchString(log[i+1])
		switch {
		case line != "" && launchersLine.MatchString(line):
			launcher = append(launcher, line)
		case opens || boxed && line == rule:
			boxed = opens
		case boxed || chatter.MatchString(line):
			if line != "" {
				mpi = append(mpi, line)
			}
		default:
			own = append(own, line)
		}
	}
	if len(own) == 0 {
		own = mpi
	}
	slices.Reverse(own)
	own = slices.DeleteFunc(own, func(line string) (again bool) {
		again, seen[line] = seen[line], true
		return again
	})
	slices.Reverse(own)
	return slices.Concat(last(own, tailLines), last(launcher, 3))
}

func lines(log string) []string {
	text, _ := os.ReadFile(log) // it was written a moment ago
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

func last(lines []string, n int) []string { return lines[max(0, len(lines)-n):] }

func lastLine(log string) string { return last(lines(log), 1)[0] }

// lastWords returns the job's own last line in a log.
func lastWords(log string) string {
	for _, line := range slices.Backward(lines(log)) {
		if !launchersLine.MatchString(line) {
			return line
		}
	}
	return ""
}

package slurm

import (
	"encoding/base64"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/proc"
)

// A successor should start as a requeued job does, with what this job was submitted with. Slurm does not give that
// environment out, and only the script's shell has it. After `exec kedge run` no process does, and the successor's script starts
// from what this one has left. One that extends a variable then does so twice, which the successor's `kedge run` takes back.

// valuesVariable has the name, length and hash of each variable that the predecessor's `kedge run` had.
const valuesVariable, valueFormat = "KEDGE_EARLIER_VALUES", "%q %d %x\n"

// separators part the words of a list.
const separators = " :,;"

// ownVariables matches those that describe this job, and that Slurm would not replace in the next.
var ownVariables = regexp.MustCompile(`^(` + jobVariable + `|` + valuesVariable + `|SLURM_RESTART_COUNT|SLURM_ARRAY_\w+)=`)

func successorEnv(env []string) []string { return slices.DeleteFunc(env, ownVariables.MatchString) }

// eldest returns the eldest of this process and its ancestors in the job, and what that started with.
func eldest() (own int, env []string) {
	own, env = os.Getpid(), os.Environ()
	for pid := os.Getppid(); ; {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid)) // Slurm's daemon is another user's
		theirs := strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")
		parent, err := proc.Find(pid)
		if err != nil || !slices.Contains(theirs, "SLURM_JOB_ID="+os.Getenv("SLURM_JOB_ID")) {
			return own, env
		}
		own, env, pid = pid, theirs, parent.Parent
	}
}

// describeValues returns the variable from which undoRepeats learns of env.
func describeValues(env []string) string {
	var text []byte
	for _, v := range env {
		name, value, _ := strings.Cut(v, "=")
		text = fmt.Appendf(text, valueFormat, name, len(value), xxh3.HashString(value))
	}
	return valuesVariable + "=" + base64.StdEncoding.EncodeToString(text)
}

// undoRepeats gives the predecessor's value to each variable of this process that has had the same words added again, and returns their names.
func undoRepeats() (names []string) {
	text, _ := base64.StdEncoding.DecodeString(os.Getenv(valuesVariable)) // release 0.5.0 passed none on
	os.Unsetenv(valuesVariable)
	for line := range strings.Lines(string(text)) {
		var name string
		var length uint
		var hash uint64
		if _, err := fmt.Sscanf(line, valueFormat, &name, &length, &hash); err != nil || strings.HasPrefix(name, "SLURM") {
			continue
		}
		now := os.Getenv(name)
		for end := length; end <= uint(len(now)) && length < uint(len(now)); end++ {
			before, was, after := now[:end-length], now[end-length:end], now[end:]
			if repeats(before, was, after) && xxh3.HashString(was) == hash {
				os.Setenv(name, was)
				names = append(names, name)
				break
			}
		}
	}
	return names
}

// repeats reports whether before and after are whole words, with which a list already begins and ends.
func repeats(before, list, after string) bool {
	words := func(text string) []string {
		return strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(separators, r) })
	}
	first, all, last := words(before), words(list), words(after)
	return len(first)+len(last) > 0 && len(first)+len(last) <= len(all) && slices.Equal(words(before+list+after), slices.Concat(first, all, last)) &&
		slices.Equal(all[:len(first)], first) && slices.Equal(all[len(all)-len(last):], last)
}

// submitDir returns where this job was submitted, or "" if this node has no such directory, and so no script can need it.
func submitDir() string {
	if _, err := os.Stat(os.Getenv("SLURM_SUBMIT_DIR")); err != nil {
		return ""
	}
	return os.Getenv("SLURM_SUBMIT_DIR")
}

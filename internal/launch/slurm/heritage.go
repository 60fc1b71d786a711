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

// separators may be left out of the first extension of an empty variable, as by ${LIST:+$LIST:}.
const separators = " :,;"

// ownVariables matches those that describe this job, and that Slurm would not replace in the next.
var ownVariables = regexp.MustCompile(`^(` + jobVariable + `|` + valuesVariable + `|SLURM_RESTART_COUNT|SLURM_ARRAY_\w+)=`)

func successorEnv(env []string) []string { return slices.DeleteFunc(env, ownVariables.MatchString) }

// earliestEnv returns what the eldest of this process and its ancestors in the job started with.
func earliestEnv() []string {
	env := os.Environ()
	for pid := os.Getppid(); ; {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid)) // Slurm's daemon is another user's
		theirs := strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")
		parent, err := proc.Find(pid)
		if err != nil || !slices.Contains(theirs, "SLURM_JOB_ID="+os.Getenv("SLURM_JOB_ID")) {
			return env
		}
		env, pid = theirs, parent.Parent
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

// undoRepeats gives the predecessor's value to each variable of this process that has had the same extension again.
func undoRepeats() {
	text, _ := base64.StdEncoding.DecodeString(os.Getenv(valuesVariable)) // release 0.5.0 passed none on
	os.Unsetenv(valuesVariable)
	for line := range strings.Lines(string(text)) {
		var name string
		var length uint
		var hash uint64
		if _, err := fmt.Sscanf(line, valueFormat, &name, &length, &hash); err != nil {
			continue
		}
		now := os.Getenv(name)
		for end := length; end <= uint(len(now)) && length < uint(len(now)); end++ {
			before, was, after := now[:end-length], now[end-length:end], now[end:]
			if strings.HasPrefix(was, strings.TrimRight(before, separators)) && strings.HasSuffix(was, strings.TrimLeft(after, separators)) && xxh3.HashString(was) == hash {
				os.Setenv(name, was)
			}
		}
	}
}

// submitDir returns where this job was submitted, or "" if this node has no such directory, and so no script can need it.
func submitDir() string {
	if _, err := os.Stat(os.Getenv("SLURM_SUBMIT_DIR")); err != nil {
		return ""
	}
	return os.Getenv("SLURM_SUBMIT_DIR")
}

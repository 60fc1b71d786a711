package rankenv

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/proc"
)

// ErrLone refuses a program that `kedge run` took for a script of several ranks, and that opens Kedge as the only one.
var ErrLone = errcode.New(errcode.Mismatch, "the Slurm job has several tasks, but the program was started only once; put srun before it, or give kedge run --ranks 1")

// StartsRanks is the variable of a command that the process parent has started once, to start several ranks.
func StartsRanks(parent int) string { return fmt.Sprint("KEDGE_SCRIPT_OF=", parent) }

// WasToStartRanks reports whether a process is such a command itself, and not one that it has started.
func WasToStartRanks(pid int) bool {
	p, err := proc.Find(pid)
	return err == nil && slices.Contains(environOf(pid), StartsRanks(p.Parent)) // one that cannot be seen is in a container, so something has started it
}

// WasLaunched reports whether a process is known to come from a `kedge run`.
func WasLaunched(pid int) bool {
	return slices.ContainsFunc(environOf(pid), func(v string) bool { return strings.HasPrefix(v, "KEDGE_LAUNCH=") })
}

func environOf(pid int) []string {
	env, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid)) // it may not be seen from here
	return strings.Split(string(env), "\x00")
}

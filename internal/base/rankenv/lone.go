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

// WasLaunched reports whether a process may come from a `kedge run`. One whose environment cannot be read may.
func WasLaunched(pid int) bool {
	env := environOf(pid)
	return env == nil || slices.ContainsFunc(env, func(v string) bool { return strings.HasPrefix(v, "KEDGE_LAUNCH=") })
}

// environOf returns nil if that cannot be seen from here.
func environOf(pid int) []string {
	env, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
	if err != nil {
		return nil
	}
	return strings.Split(string(env), "\x00")
}

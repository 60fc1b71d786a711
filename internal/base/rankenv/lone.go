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
	env, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid)) // one that cannot be seen is in a container, so something has started it
	return err == nil && slices.Contains(strings.Split(string(env), "\x00"), StartsRanks(p.Parent))
}

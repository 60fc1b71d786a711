// Package escort sees the signals that Slurm sends to a program's own step. A program that leaves for one makes the same calls as one that has finished.
//
// srun starts each task through `kedge escort`, which on each node stays as the parent of the first. escort.c does all but the report.
package escort

import "C"

import (
	"fmt"
	"syscall"

	"halyard.example/kedge/internal/launch/process"
)

// Report has the agent at a socket count a signal, which `kedge run` then hears of. If that fails, so must the task.
func Report(socket string) error {
	agent, err := process.AgentAt(socket)
	if err == nil {
		err = syscall.Kill(agent, syscall.SIGUSR1)
	}
	if err != nil {
		return fmt.Errorf("the program exited with status 0 after a signal to its step, so it may not have finished, and its agent could not be told: %w", err)
	}
	return nil
}

package run

import (
	"io"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

type closer func() error

func (c closer) Close() error { return c() }

// The rope here sends a signal of its own, so the agent's status tells which came first.
func TestAgentsAreAskedToEndBeforeTheyAreSignalled(t *testing.T) {
	agent := exec.Command("sleep", "1000")
	rope := closer(func() error { return agent.Process.Signal(syscall.SIGUSR1) })
	a, err := startAgents(&Config{AgentLog: io.Discard, Log: io.Discard}, []string{"n0"}, nil, func(hosts, _ []string) ([]tethered, error) {
		return []tethered{{Cmd: agent, rope: rope, hosts: hosts}}, nil
	})
	require.NoError(t, err)
	a.stop()
	require.Equal(t, syscall.SIGUSR1, agent.ProcessState.Sys().(syscall.WaitStatus).Signal())
}

func (closer) Write(p []byte) (int, error) { return len(p), nil }

package proc

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProcessStaysEndedWhileItIsReaped(t *testing.T) {
	for range 300 {
		cmd := exec.Command("true")
		require.NoError(t, cmd.Start())
		stat, err := Find(cmd.Process.Pid)
		require.NoError(t, err)
		reaped := make(chan error, 1)
		go func() { reaped <- cmd.Wait() }()
		for ended := false; len(reaped) == 0; {
			now := stat.Ended()
			require.True(t, now || !ended, "it came back to life")
			ended = now
		}
	}
}

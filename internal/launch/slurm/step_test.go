package slurm

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/supervisor"
)

func TestAnSrunIsGivenUpOnlyAfterItsStep(t *testing.T) {
	bin := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(bin, "squeue"), []byte("#!/bin/sh\nprintf \"$STEPS\"\n"), 0o700))
	t.Setenv("PATH", bin)
	model := part{Program: mpi.Program{Command: []string{"./model"}}}
	s := &Step{parts: []part{model, model}, hosts: []string{"n0", "n1"}}
	j := process.New(process.Options{})
	look := func(connected uint32, steps string) *supervisor.Exit {
		t.Setenv("STEPS", "1.2 kedge-agent\n1.4 model\n1.batch batch\n"+steps)
		s.asked = time.Time{}
		s.Unstick(t.Context(), j, &pb.RunStatus{Connected: connected})
		return j.Exit()
	}
	require.Nil(t, look(8, "1.5 model\n"))
	for range 3 {
		require.Nil(t, look(0, "1.5 model\n"), "the ranks may work on after kedge_close")
	}
	require.Nil(t, look(0, ""), "srun gets time to exit")
	require.Equal(t, &supervisor.Exit{}, look(0, ""))
}

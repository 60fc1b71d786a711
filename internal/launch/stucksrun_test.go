package launch

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAnSrunIsGivenUpOnlyAfterItsStep(t *testing.T) {
	bin := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(bin, "squeue"), []byte("#!/bin/sh\nprintf \"$STEPS\"\n"), 0o700))
	t.Setenv("PATH", bin)
	model := part{program: program{command: []string{"./model"}}}
	s := &site{Config: &Config{}, launcher: srun, parts: []part{model, model}}
	j := s.newJob(true)
	look := func(connected uint32, steps string) *exit {
		t.Setenv("STEPS", "1.2 kedge-agent\n1.4 model\n1.batch batch\n"+steps)
		j.step.asked = time.Time{}
		s.unstick(t.Context(), j, &pb.RunStatus{Connected: connected})
		return j.exit()
	}
	require.Nil(t, look(8, "1.5 model\n"))
	for range 3 {
		require.Nil(t, look(0, "1.5 model\n"), "the ranks may work on after kedge_close")
	}
	require.Nil(t, look(0, ""), "srun gets time to exit")
	require.Equal(t, &exit{}, look(0, ""))
}

package mpi

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/supervisor"
)

func TestTheFirstFailureThatALauncherNamesIsTheOrigin(t *testing.T) {
	for text, want := range map[string]supervisor.Origin{
		"step 3\nsrun: error: n1: task 1: Bus error\nsrun: error: n0: task 0: Terminated\n":                 {Hosts: []string{"n1"}},
		"srun: error: n[7-8]: tasks 896-1023,1030: Exited with exit code 1\n":                               {Hosts: []string{"n7", "n8"}},
		"mpirun noticed that process rank 4 with PID 0 on node vm exited on signal 7 (Bus error).\n":        {Rank: new(4), Hosts: []string{"vm"}},
		"The first process to do so was:\n\n  Process name: [[28039,1],12]\n  Exit code:    1\n":            {Rank: new(12)},
		"  Process name: [prterun-vm-77@1,3]\n":                                                             {Rank: new(3)},
		"MPI_ABORT was invoked on rank 9 in communicator MPI_COMM_WORLD\n":                                  {Rank: new(9)},
		"MPI_ABORT was invoked on rank 0 in communicator MPI COMMUNICATOR 3 SPLIT FROM 0\n":                 {},
		"srun: error: Unable to create step for job 7: Socket timed out on send/recv operation\n":           {},
		strings.Repeat("x", 9000) + "\nmpirun has exited due to process rank 2 with PID 0 on\nnode vm ex\n": {Rank: new(2)},
	} {
		r := &OriginReader{}
		_, err := io.Copy(r, iotest.OneByteReader(strings.NewReader(text)))
		require.NoError(t, err)
		require.Equal(t, want, r.Explain(supervisor.Exit{}).Origin, text)
	}
}

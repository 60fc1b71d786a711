package bindings_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// Each program has a mask of NaNs, and gains more at every step from 4 on. That is the
// first checkpoint after a restore in a new allocation, so only the records know of the mask.
func TestTheLastCheckpointBeforeABlowUpIsPinned(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran", "python3-numpy")
	for language, program := range map[string][]string{
		"C":        {testenv.Compile(t, "mpicc", testdata("blowup.c"))},
		"Fortran":  {testenv.Compile(t, "mpifort", testdata("blowup.f90"), "-lkedge_fortran")},
		"real(16)": {testenv.Compile(t, "mpifort", testdata("blowup.f90"), "-lkedge_fortran", "-freal-4-real-16")},
		"Python":   append(testenv.Python(t), testdata("blowup.py")),
	} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			config := local.Config{Dir: localtest.Dir(t), Nodes: 2, Racks: 2, Binary: testenv.Kedge(t)}
			cluster := localtest.Up(t, config)
			runTo := func(step int) {
				testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 2, append(program, fmt.Sprint(step))...))
			}
			kedge := func(args ...string) string {
				return testenv.Output(t, testenv.Command(t, config.Binary, append([]string{"local", "exec", "--dir", config.Dir, "--", config.Binary}, args...)...))
			}
			pins := func() (all []*pb.CheckpointInfo) {
				answer, err := cluster.Do(t.Context(), &pb.Command{Verb: pb.Command_LIST})
				require.NoError(t, err)
				for _, k := range answer.Checkpoints {
					if k.Pinned {
						all = append(all, k)
					}
				}
				return all
			}
			const gained = `region "sea" gained NaNs or infinities by step 4`
			runTo(3)
			require.Empty(t, pins())
			require.NoError(t, cluster.Down())
			cluster = localtest.Up(t, config)
			runTo(12)
			kedge("drain", "--wait")
			require.Len(t, pins(), 1)
			clean := fmt.Sprint(pins()[0].Id)
			require.Regexp(t, `(?s) 3 +durable [^\n]*pinned \(the last before `+gained+`\).* 12 +durable .*new NaNs or infinities since step 4`, kedge("list"))
			require.Contains(t, kedge("list", "--store-only"), "new NaNs or infinities since step 4")
			require.Regexp(t, `(?s)^WARNING.*`+gained+`.*rollback\s+`+clean, kedge("status"))
			kedge("pin", clean, "--note", "for study")
			require.Contains(t, kedge("status", "--json"), `"blow_ups":1`)
			require.Contains(t, kedge("events"), `"kind":"blow-up"`)

			kedge("rollback", clean)
			require.NotContains(t, kedge("status"), "NaNs")
			runTo(6)
			require.Contains(t, kedge("status"), gained)
			require.Len(t, pins(), 1, "the same data is not pinned twice")

			kedge("unpin", clean)
			runTo(9)
			require.NotContains(t, kedge("status"), "NaNs")
			require.Empty(t, pins())
		})
	}
}

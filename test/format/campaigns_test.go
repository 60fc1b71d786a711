package format_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

// testdata/campaigns/write.sh wrote each of these, with one release, and says what they hold.
func TestCampaignsOfEveryFormatGoOn(t *testing.T) {
	fixtures, err := filepath.Glob("testdata/campaigns/v*")
	require.NoError(t, err)
	require.Len(t, fixtures, 1)
	program := testenv.Compile(t, "cc", "testdata/clusters/job.c")
	copyOf := func(t *testing.T, from ...string) string {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join(from...))))
		return dir
	}
	kedge := func(t *testing.T, args ...string) *exec.Cmd { return testenv.Command(t, testenv.Kedge(t), args...) }
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture)+" knows its legs", func(t *testing.T) {
			t.Parallel()
			store := copyOf(t, fixture, "store")
			leg := func(name string, command ...string) *exec.Cmd {
				return kedge(t, append([]string{"run", "--store", store, "--ranks", "2", "--leg", name, "--"}, command...)...)
			}
			testenv.Output(t, leg("2", "false"))
			earlier := leg("1", "true")
			out, _ := earlier.CombinedOutput()
			require.Equal(t, 2, earlier.ProcessState.ExitCode(), "%s", out)
			require.Contains(t, string(out), "has finished leg 2")
			require.Contains(t, testenv.Output(t, leg("3", program, "30", "durable")), "(step 20), taken")
		})
		t.Run(filepath.Base(fixture)+" starts a job from its archive", func(t *testing.T) {
			t.Parallel()
			archive, branch := copyOf(t, fixture, "archive"), filepath.Join(t.TempDir(), "branch")
			testenv.Output(t, kedge(t, "verify", "--store", archive))
			testenv.Output(t, kedge(t, "archive", "--store", archive, "--step", "10", branch))
			testenv.Output(t, kedge(t, "run", "--store", branch, "--ranks", "2", "--", program, "10", "restore"))
		})
	}
}

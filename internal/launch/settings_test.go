package launch

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSrunPassesOnTheSettingsWhateverItExports(t *testing.T) {
	for _, c := range []struct{ env, args, want string }{
		{"", "-n 2 true", "-n 2 true"},
		{"SLURM_EXPORT_ENV=ALL,A=1", "true", "true"},
		{"SLURM_EXPORT_ENV=NONE", "--export=ALL true", "--export=ALL true"},
		{"SLURM_EXPORT_ENV=NONE", "-n 2 true", "--export=KEDGE_STORE -n 2 true"},
		{"SLURM_EXPORT_ENV=ALL SRUN_EXPORT_ENV=A", "true", "--export=A,KEDGE_STORE true"},
		{"", "--export A=1,B true --export=NONE", "--export=A=1,B,KEDGE_STORE true --export=NONE"},
		{"", "--export=none true : true", "--export=KEDGE_STORE true : --export=KEDGE_STORE true"},
	} {
		env := strings.Fields(c.env + " HOME=/home KEDGE_STORE=/old KEDGE_RANK=3 KEDGE_STORE=/store")
		require.Equal(t, c.want, strings.Join(exporting(strings.Fields(c.args), env), " "), c)
	}
}

func TestAHostGetsTheSettingsButKeepsItsOwnPlace(t *testing.T) {
	script := exportScript([]string{"KEDGE_CONFIG=/a b/$(c)'", "AWS_SECRET_ACCESS_KEY=hush", "AWS_SESSION_TOKEN=hush", "KEDGE_KEEP=9", "KEDGE_AGENT_DOMAIN=rack1", "KEDGE_AGENT_DIR=/disk", "OTHER=1"})
	require.NotContains(t, script, "hush")
	cmd := exec.Command("sh", "-c", script+`echo "$KEDGE_CONFIG|$KEDGE_KEEP|$KEDGE_AGENT_DOMAIN|$KEDGE_DOMAIN|$KEDGE_AGENT_DIR|$OTHER"`)
	cmd.Env = []string{"KEDGE_KEEP=2", "KEDGE_DOMAIN=rack2", "KEDGE_DIR=/opt/kedge"}
	out, err := cmd.Output()
	require.NoError(t, err)
	require.Equal(t, "/a b/$(c)'|9||rack2|/disk|\n", string(out))
}

func TestSrunAndMpirunGetABucketsKeysByNameAlone(t *testing.T) {
	env := []string{"SLURM_EXPORT_ENV=A=1,AWS_SECRET_ACCESS_KEY=hush", "AWS_SECRET_ACCESS_KEY=hush", "AWS_ENDPOINT_URL=http://127.0.0.1:9"}
	require.Equal(t, []string{"--export=A=1,AWS_SECRET_ACCESS_KEY,AWS_ENDPOINT_URL", "model"}, exporting([]string{"model"}, env))
	require.Equal(t, []string{"-x", "AWS_SECRET_ACCESS_KEY", "-x", "AWS_ENDPOINT_URL"}, exportOptions(env))
}

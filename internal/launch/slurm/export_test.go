package slurm

import (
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
		require.Equal(t, c.want, strings.Join(Exporting(strings.Fields(c.args), env), " "), c)
	}
}

func TestSrunGetsABucketsKeysByNameAlone(t *testing.T) {
	env := []string{"SLURM_EXPORT_ENV=A=1,AWS_SECRET_ACCESS_KEY=hush", "AWS_SECRET_ACCESS_KEY=hush", "AWS_ENDPOINT_URL=http://127.0.0.1:9"}
	require.Equal(t, []string{"--export=A=1,AWS_SECRET_ACCESS_KEY,AWS_ENDPOINT_URL", "model"}, Exporting([]string{"model"}, env))
}

package run

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHostGetsTheSettingsButKeepsItsOwnPlace(t *testing.T) {
	script := exportScript([]string{"KEDGE_CONFIG=/a b/$(c)'", "AWS_SECRET_ACCESS_KEY=hush", "AWS_SESSION_TOKEN=hush", "KEDGE_KEEP=9", "KEDGE_AGENT_DOMAIN=rack1", "KEDGE_AGENT_DIR=/disk", "OTHER=1"})
	require.NotContains(t, script, "hush")
	cmd := exec.Command("sh", "-c", script+`echo "$KEDGE_CONFIG|$KEDGE_KEEP|$KEDGE_AGENT_DOMAIN|$KEDGE_DOMAIN|$KEDGE_AGENT_DIR|$OTHER"`)
	cmd.Env = []string{"KEDGE_KEEP=2", "KEDGE_DOMAIN=rack2", "KEDGE_DIR=/opt/kedge"}
	out, err := cmd.Output()
	require.NoError(t, err)
	require.Equal(t, "/a b/$(c)'|9||rack2|/disk|\n", string(out))
}

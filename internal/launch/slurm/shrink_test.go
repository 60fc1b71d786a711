package slurm

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAUsersLivingStepKeepsTheNodes(t *testing.T) {
	const own, ended, others = 1, 2, 3
	origin := func(_ string, pid int) (bool, bool) { return pid == ended, pid == own }
	step := func(id, state, name string, pid int) string {
		return fmt.Sprintf("StepId=%s UserId=7 StartTime=1800000000 TimeLimit=UNLIMITED State=%s Partition=all NodeList=n[0-5] Nodes=6 CPUs=12 Tasks=6 "+
			"Name=%s Network=(null) TRES=cpu=12 ResvPorts=(null) CPUFreqReq=Default Dist=Cyclic SrunHost:Pid=n0:%d\n", id, state, name, pid)
	}
	usual := step("4.batch", "RUNNING", "batch", 0) + step("4.extern", "RUNNING", "extern", 0) + step("4.0", "RUNNING", "kedge-agent", own)
	for listing, foreign := range map[string]string{
		usual: "",
		usual + step("4.1", "RUNNING", "model", ended):        "",
		usual + step("4.1", "COMPLETING", "model", others):    "",
		usual + step("4.1", "RUNNING", "my monitor", own):     "4.1",
		usual + step("4.1", "RUNNING", "kedge-agent", others): "4.1",
	} {
		require.Equal(t, foreign, foreignStep(listing, origin), listing)
	}
}

package chaos

import (
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestAnExcerptKeepsRareLinesAmongRoutineOnes(t *testing.T) {
	lines := strings.Split(strings.TrimSpace(excerpt(fstest.MapFS{
		"node0.log": {Data: []byte(strings.Repeat(`{"time":"2027-01-01T00:00:02Z","msg":"saved"}`+"\n", 500) + "goroutine 1 [running]:\n")},
		"node1.log": {Data: []byte(`{"time":"2027-01-01T00:00:01Z","msg":"sick","detail":"rack1 loses packets"}` + "\n")},
		"run.log":   {Data: []byte("kedge run: launch 2\n" + strings.Repeat("calling 0 1\n", 500))},
	})), "\n")
	require.Len(t, lines, 12)
	require.Regexp(t, "node1.log: .*rack1 loses packets", lines[0])
	require.Contains(t, lines[11], "kedge run: launch 2")
}

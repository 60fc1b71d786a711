package pb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestAnyTextCanBeEncodedOnceItIsMended(t *testing.T) {
	const latin1 = "caf\xe9"
	status := &Status{StoreError: latin1, FencedRuns: []string{"good", latin1}, Events: []*Event{{Detail: latin1}}, Totals: &Totals{Skips: map[string]uint64{"disk": 1}}}
	MendText(status)
	_, err := proto.Marshal(status)
	require.NoError(t, err)
	require.Equal(t, []string{"good", "caf\uFFFD"}, status.FencedRuns)
}

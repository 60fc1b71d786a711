package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFoldUndoesExpand(t *testing.T) {
	for _, list := range []string{"", "login", "n0,n[2-4]", "n[8-11],n[008-011]", "r1n[1-2],r2n1,gpu1a,gpu2a"} {
		hosts, err := Expand(list)
		require.NoError(t, err)
		require.Equal(t, list, Fold(hosts))
	}
}

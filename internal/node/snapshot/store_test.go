package snapshot

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStrayRankCannotJoinAKedgeRun(t *testing.T) {
	noStore, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer noStore.Close()
	launched, byHand := &ownStore{name: "/store", allocation: "launch-A"}, &ownStore{name: "/store"}
	require.ErrorContains(t, launched.check(t.Context(), noStore, "mpirun-7"), "did not launch it")
	require.NoError(t, launched.check(t.Context(), noStore, "launch-b-1"), "a script may pass on KEDGE_RUN alone")
	require.NoError(t, byHand.check(t.Context(), noStore, "mpirun-7"))
}

package epoch

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
)

func TestAFenceOfANewStoreFailsIfAnAgentClaimsFirst(t *testing.T) {
	for _, want := range []error{nil, ledger.ErrFenced} {
		w := watcher(t, t.TempDir(), "a")
		require.ErrorIs(t, NewVisitor(w.Store).Fence(t.Context(), func(context.Context) error {
			if want != nil {
				look(t, w, 0)
			}
			return nil
		}), want)
	}
}

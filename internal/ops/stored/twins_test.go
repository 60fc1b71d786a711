package stored

import (
	"context"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// lateCopy has no second copy of anything at the first look.
type lateCopy struct {
	store.Store
	looked bool
}

func (s *lateCopy) Get(ctx context.Context, key string) ([]byte, error) {
	if strings.HasSuffix(key, ".copy") && !s.looked {
		s.looked = true
		return nil, fs.ErrNotExist
	}
	return s.Store.Get(ctx, key)
}

func TestACopyThatTheLeaderWritesMeanwhileIsNoDamage(t *testing.T) {
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	defer st.Close()
	require.NoError(t, ledger.Append(t.Context(), st, &pb.Ledger{Number: 1, Epoch: 1}))
	findings, err := VerifyTwins(t.Context(), &lateCopy{Store: st}, nil)
	require.NoError(t, err)
	require.Empty(t, findings)
}

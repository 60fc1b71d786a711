package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

func TestDamageThatIsFoundWithNoAgentsIsLogged(t *testing.T) {
	j := newJob(t)
	id := j.drain(1)
	j.ended()
	secure := func() bool {
		cat, err := NewVisitor(j.store).open(t.Context())
		require.NoError(t, err)
		return catalog.Secure(cat.Find(id))
	}
	require.NoError(t, NewVisitor(j.store).Verified(t.Context(), nil, []*pb.Finding{{Id: id, Bundle: id}}))
	require.False(t, secure())
	require.NoError(t, NewVisitor(j.store).Verified(t.Context(), []uint64{id}, nil))
	require.True(t, secure())
}

package holdings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// The leader may order a second copy dropped just before it hears that the copy was inherited. It then has the first dropped too.
func TestAnHeirIgnoresADropThatCrossedItsReport(t *testing.T) {
	set := mounted(t, true)
	in := guest(t, set, index.ID)
	require.NoError(t, in.Put(t.Context(), chunk, good))
	require.NoError(t, in.Seal(t.Context(), index))
	keeps := func(orders *pb.Orders) bool {
		set.Lock()
		defer set.Unlock()
		set.Orders = orders
		set.Obey()
		return set.Has(index.ID)
	}
	ids := []uint64{index.ID}
	require.True(t, keeps(&pb.Orders{Bequeathed: ids}))
	require.True(t, keeps(&pb.Orders{Drop: ids}))
	require.False(t, keeps(&pb.Orders{Drop: ids, Disinherited: ids}))
}

package cluster

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/usher"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

const crowd = 3 * usher.Crowd

// memberStore is one member's view of the store.
type memberStore struct {
	store.Store
	readLog  *atomic.Bool
	noUshers bool
}

func (s memberStore) List(ctx context.Context, dir string) ([]string, error) {
	s.readLog.Store(true)
	return s.Store.List(ctx, dir)
}

func (s memberStore) Create(ctx context.Context, key string, data []byte) error {
	if s.noUshers && strings.Contains(key, "usher") {
		return errcode.New(errcode.NoRoom, "the store is full")
	}
	return s.Store.Create(ctx, key, data)
}

// startCrowd waits until all have orders, and returns them and how many have read the log.
func (c *testCluster) startCrowd(noUshers bool) (members []*testMember, readers int) {
	shared, read := c.store, make([]atomic.Bool, crowd)
	defer func() { c.store = shared }()
	c.nodes = crowd
	for i := range read {
		c.store = memberStore{shared, &read[i], noUshers}
		members = append(members, c.start(fmt.Sprint("n", i), new(tick.Clock)))
	}
	for i, m := range members {
		select {
		case <-m.ordered:
		case <-time.After(2 * time.Minute):
			c.Fatalf("member %d has found no leader", i)
		}
	}
	for i := range read {
		if read[i].Load() {
			readers++
		}
	}
	return members, readers
}

func TestMostOfACrowdNeverReadsTheLog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	newestEpoch := func() uint64 {
		entry, err := ledger.Read(t.Context(), c.store)
		require.NoError(t, err)
		return entry.Epoch
	}
	// However the members are scheduled, the note is there before most of them look for it.
	c.nodes, c.heartbeatMs = crowd, 4000 // so that a stall of the machine does not pass for a silent usher
	first := c.start("first", new(tick.Clock))
	require.Eventually(t, func() bool {
		address, _ := ledger.ReadUsher(t.Context(), c.store, "")
		return address != ""
	}, time.Minute, 10*time.Millisecond)
	members, readers := c.startCrowd(false)
	require.Less(t, readers, crowd/2)

	// After a power cut the note names an usher that is gone.
	before := newestEpoch()
	c.heartbeatMs = 0
	for _, m := range append(members, first) {
		m.stop()
	}
	c.startCrowd(false)
	require.Greater(t, newestEpoch(), before)
}

func TestACrowdStartsWithoutAnUsher(t *testing.T) {
	t.Parallel()
	_, readers := newTestCluster(t).startCrowd(true)
	require.Equal(t, crowd, readers)
}

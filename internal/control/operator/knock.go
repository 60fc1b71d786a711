package operator

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

// Voters is what their ports tell of the voters in a store's lease. That takes no key, and no leader.
type Voters int

// The kinds of Voters.
const (
	Refusing  Voters = iota // all of them, or the store has none
	Unknown                 // the store or one of their hosts does not answer
	Listening               // one at least
)

// Knock tries the voters' ports.
func Knock(ctx context.Context, st store.Store) Voters {
	return knock(ctx, st, func(net.Conn) Voters { return Listening })
}

// AnyAwake reports whether a voter shows this store's certificate. The kernel also listens for one that is frozen, and another job may have its port.
func AnyAwake(ctx context.Context, st store.Store) bool {
	return Listening == knock(ctx, st, func(conn net.Conn) Voters {
		ctx, cancel := context.WithTimeout(ctx, awakeWithin)
		defer cancel()
		if creds.Shows(ctx, st, conn) {
			return Listening
		}
		return Unknown
	})
}

const awakeWithin = 10 * time.Second

func knock(ctx context.Context, st store.Store, judge func(net.Conn) Voters) Voters {
	entry, unread := ledger.Read(ctx, st)
	here, err := st.Location(ctx)
	if unread != nil || err != nil {
		return Unknown
	}
	lease, err := ledger.ReadLease(ctx, st, entry)
	if err != nil {
		return Unknown
	}
	found := make([]Voters, len(lease.Addresses)+1)
	var knocks sync.WaitGroup
	for i, address := range lease.Addresses {
		knocks.Go(func() {
			if conn, err := (&net.Dialer{Timeout: pingTimeout}).DialContext(ctx, "tcp", address); err == nil {
				found[i] = judge(conn)
				conn.Close()
			} else if !errors.Is(err, syscall.ECONNREFUSED) {
				found[i] = Unknown
			}
		})
	}
	knocks.Wait()
	// A copy's lease names the original's cluster. A bucket at another address may be the original.
	if here != entry.Location && !store.OnAnotherServer(here, entry.Location) {
		return min(slices.Max(found), Unknown)
	}
	return slices.Max(found)
}

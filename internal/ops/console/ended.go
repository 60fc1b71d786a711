package console

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/ops/notice"
	"halyard.example/kedge/internal/store"
)

// agentsEnded reports whether the agents are known to have ended with `kedge run`, so that no leader need
// be waited for. It takes two signs: agents may outlive that command, and a firewall may refuse for a live one.
func agentsEnded(ctx context.Context, st store.Store) bool {
	told, _ := notice.Last(ctx, st) // a store that fails proves nothing
	if told == nil || told.State == notice.Running || told.State == notice.Waiting {
		return false
	}
	entry, err := ledger.Read(ctx, st)
	if err != nil {
		return false
	}
	lease, err := ledger.ReadLease(ctx, st, entry)
	if err != nil {
		return false
	}
	var dials errgroup.Group
	for _, address := range lease.Addresses {
		dials.Go(func() error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil {
				return errors.Join(errors.New("an agent listens"), conn.Close())
			} else if errors.Is(err, syscall.ECONNREFUSED) {
				return nil
			}
			return err
		})
	}
	return dials.Wait() == nil
}

package console

import (
	"context"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

// agentsEnded reports whether the agents are known to have ended with `kedge run`, so that no leader need
// be waited for. It takes two signs: agents may outlive that command, and a firewall may refuse for a live one.
func agentsEnded(ctx context.Context, st store.Store) bool {
	told, _ := jobstate.Last(ctx, st) // a store that fails proves nothing
	if told == nil || told.State == jobstate.Running || told.State == jobstate.Waiting {
		return false
	}
	return operator.Knock(ctx, st) == operator.Refusing
}

// isArchive reports whether only commands have written the store, so that no node can have anything of it.
func isArchive(ctx context.Context, st store.Store) bool {
	entry, _ := ledger.Read(ctx, st) // a store that fails proves nothing
	return ledger.IsArchive(entry)
}

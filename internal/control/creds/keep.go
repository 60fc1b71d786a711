package creds

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const (
	// keepInterval is how often the leader looks for the file.
	keepInterval = 5 * time.Second
	// returnWait is how long an agent gives a leader to put a missing file back.
	returnWait = keepInterval * 8 / 5
	// refreshInterval is far shorter than the age at which any site purges files.
	refreshInterval = time.Hour
)

// Keep is for the leader, until ctx ends. Sites purge old files from the file
// systems that stores are on, and without this one no command or restarted agent
// can reach the job. So Keep touches it now and then, and puts it back if it goes.
// It writes only to a store that has own, an entry of the leader's epoch.
func Keep(ctx context.Context, s store.Store, own *pb.Ledger, config *tls.Config, log *slog.Logger) {
	vault := vaultOf(s)
	key, ours, err := vault.stored(config.Certificates[0])
	if err != nil {
		log.Warn("cannot keep the credentials in the store", "error", err)
		return
	}
	var refreshed time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.After(keepInterval):
		}
		// A store that is away is reported by others, and asked again next time.
		switch stored, err := s.Get(ctx, key); {
		case errors.Is(err, fs.ErrNotExist):
			if ledger.Check(ctx, s, own) == nil && s.Create(ctx, key, ours) == nil {
				log.Warn("the credentials had been deleted from the store, and are back; exempt the store from purges", "file", key)
			}
		case bytes.Equal(stored, ours):
			if path := vault.putBack(ctx, config.Certificates[0]); path != "" {
				log.Warn("the cluster's key had been deleted, and is back", "file", path)
			}
			if time.Since(refreshed) > refreshInterval && ledger.Check(ctx, s, own) == nil && refresh(ctx, s, config, key) == nil {
				refreshed = time.Now()
			}
		}
	}
}

// awaitReturn is Load for a store whose credentials are missing. If it has had a
// leader, that one may still run, and new credentials would lock this agent out.
func awaitReturn(ctx context.Context, s store.Store) (*tls.Config, error) {
	leases, err := s.List(ctx, "lease")
	if err != nil {
		return nil, err
	}
	for start := time.Now(); ; {
		config, err := Load(ctx, s)
		if !errors.Is(err, fs.ErrNotExist) || len(leases) == 0 || time.Since(start) >= returnWait {
			return config, err
		}
		if err := sleep(ctx, keepInterval/10); err != nil {
			return nil, err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

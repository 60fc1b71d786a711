package snapshot

import (
	"context"
	"io"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/store"
)

// ownStore keeps another job's ranks from reading or overwriting this job's checkpoints.
type ownStore struct {
	name       string   // from storeName
	allocation string   // the agent's
	aliases    sync.Map // other names that were found to mean this store
}

// check reads the name of a rank's store, which may be none, and fails if that is
// another store. It reaches for the stores only if the names differ.
func (s *ownStore) check(ctx context.Context, named *os.File, run string) error {
	text, err := io.ReadAll(io.NewSectionReader(named, 0, unix.PathMax))
	if err != nil {
		return errMalformed
	}
	name := string(text)
	// Such a rank has taken the only agent that it found.
	if name == "" && strings.HasPrefix(s.allocation, rankenv.LaunchPrefix) && !strings.HasPrefix(run, rankenv.LaunchPrefix) {
		return errcode.New(errcode.Mismatch, "this rank names no store, and the agent that it found serves a `kedge run` on %s that did not launch it; "+
			"start this program with `kedge run --store DIR`, on a store of its own", s.name)
	}
	if _, known := s.aliases.Load(name); known || name == s.name || name == "" || s.name == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	own, err := locate(ctx, s.name)
	if err == nil {
		var other string
		if other, err = locate(ctx, name); err == nil && other == own {
			s.aliases.Store(name, nil)
			return nil
		}
	}
	refusal := errcode.New(errcode.Mismatch, "this rank names the store %s, but the agent at its socket serves %s; "+
		"start an agent for the rank's store, or correct KEDGE_STORE or KEDGE_SOCKET", name, s.name)
	if err != nil {
		return errcode.New(errcode.Mismatch, "%v (they could not be compared: %v)", refusal, err)
	}
	return refusal
}

func locate(ctx context.Context, name string) (string, error) {
	s, err := store.Open(name)
	if err != nil {
		return "", err
	}
	defer s.Close()
	return s.Location(ctx)
}

// forReply returns the name for a rank that named none to give when it
// reconnects, unless a message would cut it short.
func (s *ownStore) forReply() string {
	if len(s.name) >= len(frame{}.Text) {
		return ""
	}
	return s.name
}

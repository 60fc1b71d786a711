package creds

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/storetest"
)

// public is a store that keeps no secret, as one machine sees it.
type public struct {
	store.Store
	keyFile string
}

func (p public) Properties() store.Properties { return store.Properties{KeyFile: p.keyFile} }

func TestOneOfRacingKeysWins(t *testing.T) {
	shared, homes := storetest.Open(t, t.TempDir()), t.TempDir()
	errs := make([]error, 8)
	var race sync.WaitGroup
	for i := range errs {
		race.Go(func() { _, errs[i] = Ensure(t.Context(), public{shared, fmt.Sprint(homes, "/", i/2, "/key.pem")}) })
	}
	race.Wait()
	var admitted []int
	for i, err := range errs {
		if err == nil {
			admitted = append(admitted, i/2)
		} else {
			require.ErrorIs(t, err, ErrOtherKey)
		}
	}
	require.Len(t, admitted, 2)
	require.Equal(t, admitted[0], admitted[1])
}

func TestStoresWithOneKeyHaveTheirOwnIdentities(t *testing.T) {
	keyFile := t.TempDir() + "/key.pem"
	identity := func() []byte {
		s := public{storetest.Open(t, t.TempDir()), keyFile}
		config, err := Ensure(t.Context(), s)
		require.NoError(t, err)
		identity, err := Identity(t.Context(), s, config)
		require.NoError(t, err)
		return identity
	}
	require.NotEqual(t, identity(), identity())
}

func TestAnOpenOrDamagedKeyFileIsRefusedAndLeftAlone(t *testing.T) {
	home, err := os.MkdirTemp("/tmp", "kedge-test") // t.TempDir is out of other users' reach
	require.NoError(t, err)
	defer os.RemoveAll(home)
	s := public{storetest.Open(t, t.TempDir()), home + "/key.pem"}
	_, err = Ensure(t.Context(), s)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(home, 0o755))
	require.NoError(t, os.Chmod(s.keyFile, 0o644))
	_, err = Ensure(t.Context(), s)
	require.ErrorContains(t, err, "chmod 600")

	require.NoError(t, os.WriteFile(s.keyFile, []byte("mine"), 0o600))
	rekey, err := Rekey(s)
	require.NoError(t, err)
	require.ErrorContains(t, rekey(t.Context()), "move it away")
	storetest.RequireFile(t, storetest.Open(t, home), "key.pem", []byte("mine"))
}

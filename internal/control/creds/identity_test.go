package creds

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func TestIdentityOutlastsTheLossOfEitherFile(t *testing.T) {
	ctx := t.Context()
	s, config := fresh(t)
	first, err := Identity(ctx, s, config)
	require.NoError(t, err)
	require.Equal(t, config.Certificates[0].Certificate[0], first, "as release 0.1.0 named the nodes' directories")
	requireSame := func() {
		config, err := Ensure(ctx, s)
		require.NoError(t, err)
		identity, err := Identity(ctx, s, config)
		require.NoError(t, err)
		require.Equal(t, first, identity)
	}

	require.NoError(t, s.Delete(ctx, identityKey))
	requireSame()
	flipped := bytes.Clone(first)
	flipped[len(flipped)-1] ^= 1
	require.NoError(t, putIdentity(ctx, s, flipped))
	requireSame()
	require.NoError(t, s.Delete(ctx, Key))
	requireSame()

	other, config := fresh(t)
	second, err := Identity(ctx, other, config)
	require.NoError(t, err)
	require.NotEqual(t, first, second)
}

func TestTheLogOutranksTheIdentityFile(t *testing.T) {
	ctx := t.Context()
	s, config := fresh(t)
	first, err := Identity(ctx, s, config)
	require.NoError(t, err)
	require.NoError(t, ledger.Append(ctx, s, &pb.Ledger{Number: 1, Identity: first}))
	require.NoError(t, s.Delete(ctx, identityKey))
	require.NoError(t, s.Delete(ctx, Key))

	config, err = Ensure(ctx, s)
	require.NoError(t, err)
	identity, err := Identity(ctx, s, config)
	require.NoError(t, err)
	require.Equal(t, first, identity)
	file, err := s.Get(ctx, identityKey)
	require.NoError(t, err)
	require.Equal(t, encodeCertificate(first), file)
}

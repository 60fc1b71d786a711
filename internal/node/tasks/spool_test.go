package tasks

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
)

func diskSpool(t *testing.T) *spool {
	disk, err := tier.OpenDisk(t.TempDir(), 0, func() {})
	require.NoError(t, err)
	t.Cleanup(func() { disk.Close() })
	_, err = disk.Mount("store")
	require.NoError(t, err)
	file, err := disk.Spool(8*blockBytes, 0)
	require.NoError(t, err)
	t.Cleanup(file.Close)
	s := &spool{ctx: t.Context(), file: file, ring: sched.New().NewRing(func() int { return 2 })}
	s.writes.Limit = func() int { return spoolWrites }
	return s
}

func TestASpoolNeverGivesBackChangedBytes(t *testing.T) {
	scratch, free, err := tier.Scratch(blockBytes)
	require.NoError(t, err)
	defer free()
	s, data := diskSpool(t), bytes.Repeat([]byte("ocean"), blockBytes)
	_, err = s.Write(data)
	require.NoError(t, err)
	s.end(nil)
	require.NoError(t, s.file.Write(scratch[:tier.Block], 3*blockBytes))
	for n := range 3 {
		block, _, err := s.next(t.Context(), n, scratch)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data[n*blockBytes:][:blockBytes], block))
	}
	_, _, err = s.next(t.Context(), 3, scratch)
	require.ErrorIs(t, err, errSpool)
	require.NotErrorIs(t, err, bundle.ErrCorrupt, "the leader would take the checkpoint for lost")
}

func TestASpoolThatTheDiskRefusesNeverEndsAsIfWhole(t *testing.T) {
	s := diskSpool(t)
	s.file.Close()
	_, err := s.Write(make([]byte, 100))
	require.NoError(t, err)
	s.end(nil)
	_, _, err = s.next(t.Context(), 0, nil)
	require.ErrorIs(t, err, errSpool)
}

package operate_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
)

func TestCleanMendsTheStoreBeforeItsCopyIsTheLast(t *testing.T) {
	s := up(t, local.Config{PlainStore: true})
	s.runTo(10)
	s.says("drain", "--wait")
	for _, path := range s.files(s.StoreDir(), "checkpoints", "*", "*", "*.bundle") {
		s.damage(path)
	}
	s.says("clean")
	require.EqualValues(t, 10, s.runTo(20))
}

// Dropped files are kept for a minute to be written over, and an allocation may end sooner.
func TestCleanLeavesNoReusableFiles(t *testing.T) {
	s := up(t, local.Config{})
	s.runTo(10)
	s.runTo(20)
	s.says("clean")
	require.Eventually(t, func() bool {
		left, _ := filepath.Glob(filepath.Join(s.Dir(), "node*", "store-*", "bundles", "*"))
		return len(left) == 0
	}, 30*time.Second, 10*time.Millisecond)
}

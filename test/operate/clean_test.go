package operate_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
)

func TestCleanFreesTheDisksAndTheJobStillResumes(t *testing.T) {
	s := up(t, local.Config{})
	s.runTo(10)
	pin := s.newest()
	s.says("pin", pin.id())
	s.runTo(30)
	bundles := func() []string {
		found, _ := filepath.Glob(filepath.Join(s.Dir(), "node*", "store-*", "bundles", "*.bundle"))
		return found
	}
	require.NotEmpty(t, bundles())

	require.Contains(t, s.says("clean"), "(step 30)")
	require.Eventually(t, func() bool { return len(bundles()) == 0 }, time.Minute, 10*time.Millisecond)
	require.Equal(t, checkpoint{pin.ID, 10, "durable", true}, s.list()[0])
	require.EqualValues(t, 30, s.runTo(40))
	require.NotEmpty(t, bundles())
}

func TestDoctorTakesTheDomainsFromALocalCluster(t *testing.T) {
	require.Contains(t, up(t, local.Config{}).says("doctor", "--sample", "1MiB", "--diskless"), "the store lists")
}

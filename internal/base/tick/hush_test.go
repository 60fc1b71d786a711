package tick

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func hushed(t *testing.T) {
	a, err := newAlarms()
	require.NoError(t, err)
	kernel.Store(a)
	Hush(true)
	t.Cleanup(func() {
		Hush(false)
		kernel.Store(nil)
	})
}

const never = 100 * 365 * 24 * time.Hour

func TestAHushedChoreWaitsForAStirOnceItIsDue(t *testing.T) {
	hushed(t)
	due, early := Chore(time.Millisecond, never), Chore(time.Hour, never)
	<-After(20 * time.Millisecond)
	<-After(20 * time.Millisecond)
	require.Empty(t, due)
	Stir()
	require.Len(t, due, 1)
	require.Empty(t, early)
	Hush(false)
	require.Len(t, early, 1, "the end of a hush leaves none waiting")
	<-Chore(time.Millisecond, never)
}

func TestAHushedChoreIsPutOffOnlySoLong(t *testing.T) {
	hushed(t)
	<-Chore(time.Millisecond, 10*time.Millisecond)
	Stir()
	hush.mu.Lock()
	defer hush.mu.Unlock()
	require.Empty(t, hush.waiting)
}

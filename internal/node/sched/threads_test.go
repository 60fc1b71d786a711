package sched

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHushedAgentHasOneThreadUnlessItWorks(t *testing.T) {
	defer runtime.SetDefaultGOMAXPROCS()
	synctest.Test(t, func(t *testing.T) {
		var all threads
		requireThreads := func(count int) {
			t.Helper()
			synctest.Wait()
			require.Equal(t, count, runtime.GOMAXPROCS(0))
		}
		all.allow(3, 0)
		all.hush(true)
		requireThreads(1)
		all.send(1)
		time.Sleep(time.Minute)
		requireThreads(3)
		all.send(-1)
		requireThreads(3)
		time.Sleep(3 * time.Second)
		requireThreads(1)
		all.hold(1)
		requireThreads(3)
		all.hold(-1)
		requireThreads(1)
		all.hush(false)
		requireThreads(3)
	})
}

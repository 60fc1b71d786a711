package tier

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFileYieldsOnlyWhileTheDiskKeepsAnotherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk traffic
		own, guest := &File{began: time.Now()}, &File{}
		own.Yields.Store(true)
		own.written.Store(1 << 40)
		time.Sleep(time.Second)
		_, end := disk.watch(guest)
		require.False(t, disk.behind(own))
		time.Sleep(longestDiskBeat)
		require.True(t, disk.behind(own))
		end()
		require.False(t, disk.behind(own), "the guest waits for its link")
	})
}

package snapshot

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
)

const fieldBytes = 24 * mib

// frozenSnapshot returns a rank whose first snapshot, of region "a" in
// generation 1, is open, with the agent's workers frozen in mid-chunk.
func frozenSnapshot(t *testing.T, setting string, flags client.Flags) (h *fakeHost, p *puppet, thaw func()) {
	h = newHost(t)
	p = startRank(h, "KEDGE_SNAPSHOT="+setting)
	held, thaw := h.holdWorkers()
	p.do("private a", fieldBytes)
	p.do("fill a 1")
	p.do("checkpoint - 1", flags)
	held()
	return h, p, thaw
}

// eachLazyMode runs test in the modes in which the call returns before the copy.
func eachLazyMode(t *testing.T, test func(t *testing.T, setting string, flags client.Flags)) {
	t.Parallel()
	t.Run("deferred", func(t *testing.T) { test(t, "auto", client.Deferred) })
	if canCow() {
		t.Run("cow", func(t *testing.T) { test(t, "cow", 0) })
	}
}

// withCow runs test where this user can have cow, and elsewhere checks the refusal.
func withCow(t *testing.T, test func()) {
	t.Parallel()
	if canCow() {
		test()
		return
	}
	h := newHost(t)
	require.Contains(t, newPuppet(h, "KEDGE_SNAPSHOT=cow").start().expect(client.ErrUnsafe, "open"), "/dev/userfaultfd")
	require.Contains(t, startRank(h).do("mode"), "copy: this user may not open /dev/userfaultfd")
}

func requireSaved(h *fakeHost, seq uint64, name string, want []byte) {
	h.t.Helper()
	same(h.t, want, h.outcome(0, seq).region(name), name)
}

func requireVoid(h *fakeHost, seq uint64, cause, detail string) {
	h.t.Helper()
	void := h.outcome(0, seq).void
	require.NotNil(h.t, void)
	require.Equal(h.t, cause, void.Cause)
	require.Contains(h.t, void.Detail, detail)
}

func TestEveryKindOfMemory(t *testing.T) {
	t.Parallel()
	eachMode(t, func(t *testing.T, mode, setting string, flags client.Flags) {
		h := newHost(t)
		p := startRank(h, "KEDGE_SNAPSHOT="+setting)
		const size = 3*mib - 8
		kinds := []string{"private", "shared", "mapped_file", "malloc", "static", "stack"}
		for _, kind := range kinds {
			p.do(kind, kind, size, 3)
			p.do("fill", kind, 1)
		}
		p.do("private untouched", 5*mib)
		_, thaw := h.holdWorkers()
		p.do("checkpoint - 1", flags)
		if flags != 0 {
			p.do("before_write")
		}
		p.do("fork shared 2") // another process changes it
		for _, name := range append(kinds, "untouched") {
			p.do("fill", name, 2)
		}
		thaw()
		require.Equal(t, mode, h.outcome(0, 1).Mode)
		requireSaved(h, 1, "untouched", make([]byte, 5*mib))
		p.do("restore")
		for _, kind := range kinds {
			requireSaved(h, 1, kind, generation(1, size))
			p.do("holds", kind, 1)
		}
	})
}

func TestRegionOver4GiB(t *testing.T) {
	t.Parallel()
	const size = 4<<30 + 3*mib
	h := newQuickHost(t)
	h.put(h.take(size + mib)) // or the host would make several at once, while the rank's call is timed
	p := startRank(h)
	marks := []int{0, 1<<31 + 1, 1<<32 - 1, 1 << 32, size - 1}
	p.do("private big", size)
	p.do("malloc after 8")
	p.do("fill after 9")
	for i, at := range marks {
		p.do("poke big", at, i+1)
	}
	p.do("checkpoint - 1", client.Deferred)
	p.do("before_write")
	saved := h.outcome(0, 1)
	require.Len(t, saved.region("big"), size)
	require.Equal(t, generation(9, 8), saved.region("after"))
	for i, at := range marks {
		require.EqualValues(t, i+1, saved.region("big")[at])
	}
}

func TestAutoTakesCowOnlyOnHugePages(t *testing.T) {
	withCow(t, func() {
		h := newHost(t)
		p := startRank(h)
		p.do("malloc counter 8")
		p.do("checkpoint")
		require.Contains(t, p.do("mode"), "copy: no region is large")
		p.do("private a", fieldBytes)
		p.do("fill a 1")
		require.Eventually(t, func() bool {
			p.do("checkpoint")
			return strings.HasPrefix(p.do("mode"), "cow")
		}, patience, 100*time.Millisecond)
		p.do("checkpoint - 1", client.Required)
		require.Contains(t, p.do("mode"), "copy: the call passed KEDGE_REQUIRED")
	})
}

func TestCowSurvivesExitWithoutClose(t *testing.T) {
	withCow(t, func() {
		h, p, thaw := frozenSnapshot(t, "cow", 0)
		p.do("exit")
		waitUntil(t, func() bool { return helperOf(p.Process.Pid) == "" })
		thaw()
		requireSaved(h, 1, "a", generation(1, fieldBytes))
	})
}

// The rank overwrites everything, from several threads, while the workers are
// frozen. They wake to read newer bytes, which must not reach the snapshot.
func TestFrozenWorkersHoldNothingUp(t *testing.T) {
	eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
		h, p, thaw := frozenSnapshot(t, setting, flags)
		if flags != 0 {
			p.do("before_write a")
		}
		p.do("fill_in_threads a 2")
		// The next snapshot is open when they wake, and they must not touch it.
		p.do("checkpoint - 2", flags)
		require.False(t, isClosed(h.admitted(0, 1).released), "the buffer still has writers")
		thaw()
		requireSaved(h, 1, "a", generation(1, fieldBytes))
		requireSaved(h, 2, "a", generation(2, fieldBytes))
	})
}

func TestRankCopiesWhatTheAgentMayNotRead(t *testing.T) {
	eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
		h := newHost(t)
		h.locked(func() { h.onRead = func() error { return unix.EPERM } }) // as under Yama
		p := startRank(h, "KEDGE_SNAPSHOT="+setting)
		p.do("private a", fieldBytes)
		p.do("fill a 1")
		p.do("checkpoint - 1", flags)
		requireSaved(h, 1, "a", generation(1, fieldBytes)) // with no further call
	})
}

func TestUnprotectingFinishesTheCopy(t *testing.T) {
	eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
		for _, call := range []string{"unprotect a", "protect a 8", "close"} {
			h, p, thaw := frozenSnapshot(t, setting, flags)
			p.do(call)
			p.do("munmap a")
			thaw()
			requireSaved(h, 1, "a", generation(1, fieldBytes))
		}
	})
}

func TestFreeingARegionVoidsTheSnapshot(t *testing.T) {
	eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
		h, p, thaw := frozenSnapshot(t, setting, flags)
		p.do("munmap a")
		thaw()
		requireVoid(h, 1, "void", "kedge_unprotect")
		require.Contains(t, p.expect(client.ErrSkipped, "wait - 60"), "freed")
		p.expect(client.ErrInvalid, "checkpoint")
	})
}

// After these the range reads without error, but not as it did at the call.
func TestChangedMappingsVoidOneCow(t *testing.T) {
	withCow(t, func() {
		for _, change := range []string{"replace", "mremap", "discard"} {
			h, p, thaw := frozenSnapshot(t, "cow", 0)
			p.do(change, "a")
			p.do("fill a 2")
			thaw()
			requireVoid(h, 1, "void", "freed, moved or discarded")
			p.do("protect a")
			p.do("checkpoint")
			p.do("fill a 3")
			requireSaved(h, 2, "a", generation(2, fieldBytes))
		}
	})
}

func TestKernelWritesIntoAGuardedRegion(t *testing.T) {
	withCow(t, func() {
		h, p, thaw := frozenSnapshot(t, "cow", 0)
		p.do("read a")
		thaw()
		requireSaved(h, 1, "a", generation(1, fieldBytes))
	})
}

func TestPinnedPagesRuleOutCow(t *testing.T) {
	withCow(t, func() {
		h := newHost(t)
		for setting, want := range map[string]client.Code{"auto": 0, "cow": client.ErrUnsafe} {
			p := startRank(h, "KEDGE_SNAPSHOT="+setting)
			p.do("private a", fieldBytes)
			p.do("fill a 1")
			p.do("checkpoint")
			p.do("pin a")
			p.expect(want, "checkpoint")
			require.Contains(t, p.do("mode"), "copy: the process uses anon_inode:[io_uring]")
			h.outcome(0, 1)
			h.outcome(0, 2)
		}
	})
}

func TestAnotherUserfaultfdMeansCopy(t *testing.T) {
	withCow(t, func() {
		h := newHost(t)
		p := startRank(h, "KEDGE_SNAPSHOT=cow")
		p.do("private a", fieldBytes)
		p.do("fill a 1")
		p.do("checkpoint")
		p.do("wait - 60")
		p.do("watch a") // nothing stays registered between snapshots
		p.do("checkpoint")
		p.do("fill a 2")
		require.Contains(t, p.do("mode"), "copy: another userfaultfd")
		requireSaved(h, 2, "a", generation(1, fieldBytes))
	})
}

func TestForkLeavesTheSnapshotAlone(t *testing.T) {
	eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
		h, p, thaw := frozenSnapshot(t, setting, flags)
		p.do("fork a 2")
		if flags != 0 {
			p.do("before_write a")
		}
		p.do("fill a 3")
		thaw()
		requireSaved(h, 1, "a", generation(1, fieldBytes))
	})
}

// The workers wake to read a process that is gone, or is another program.
func TestRankThatEndsInMidCopy(t *testing.T) {
	eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
		for _, end := range []func(*puppet){
			func(p *puppet) { p.do("exec") },
			func(p *puppet) {
				p.do("fork a 2 1") // the child outlives it
				require.NoError(t, p.Process.Kill())
			},
		} {
			h, p, thaw := frozenSnapshot(t, setting, flags)
			end(p)
			waitUntil(t, func() bool { return helperOf(p.Process.Pid) == "" })
			thaw()
			requireVoid(h, 1, "rank", "ended during its snapshot")
			h.stop()
			require.Equal(t, []bool{false}, h.closes)
		}
	})
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, patience, time.Millisecond)
}

// helperOf returns the /proc directory of a rank's helper thread, if it has one.
func helperOf(pid int) string {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
	for _, thread := range threads {
		if name, _ := os.ReadFile(thread + "/comm"); string(name) == "kedge-helper\n" {
			return thread
		}
	}
	return ""
}

// A rank that is stopped between its request and its copy still has the buffer.
func TestStoppedRankKeepsItsBuffer(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	p := startRank(h, "KEDGE_SNAPSHOT=copy")
	p.do("private a", fieldBytes)
	p.do("fill a 1")
	h.locked(func() {
		h.onBegin = func(context.Context, Request) error {
			var status unix.WaitStatus
			_ = p.Process.Signal(unix.SIGSTOP)
			_, err := unix.Wait4(p.Process.Pid, &status, unix.WUNTRACED, nil)
			return err
		}
	})
	p.tell("checkpoint")
	c := h.admitted(0, 1)
	require.Never(t, func() bool { return isClosed(c.released) }, 200*time.Millisecond, time.Millisecond)
	require.NoError(t, p.Process.Signal(unix.SIGCONT))
	requireSaved(h, 1, "a", generation(1, fieldBytes))
}

func TestSignals(t *testing.T) {
	t.Parallel()
	eachMode(t, func(t *testing.T, mode, setting string, flags client.Flags) {
		h := newHost(t)
		p := startRank(h, "KEDGE_SNAPSHOT="+setting)
		p.do("private scribbled", 4*mib)
		p.do("private a", fieldBytes)
		p.do("alarms - 1") // their handler writes to a guarded region
		for seq := uint64(1); seq <= 3; seq++ {
			p.do("fill a", seq)
			p.do("checkpoint - 1", flags)
			p.do("before_write a")
			p.do("fill a 9")
			p.do("wait - 60")
			requireSaved(h, seq, "a", generation(seq, fieldBytes))
		}
		p.do("restore")
		p.do("holds a 3")
	})
}

func TestAgentThatStopsInMidCopy(t *testing.T) {
	eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
		h, p, thaw := frozenSnapshot(t, setting, flags)
		go h.stop()
		waitUntil(t, func() bool {
			_, err := os.Stat(h.socket)
			return err != nil
		})
		p.do("before_write a")
		p.do("fill a 2")
		thaw()
		h.stop()
		require.Contains(t, p.expect(client.ErrSkipped, "checkpoint - 2", flags), "no agent listens")
		h.start()
		p.do("checkpoint - 3", flags)
		requireSaved(h, 3, "a", generation(2, fieldBytes))
		h.locked(func() {
			require.EqualValues(t, 2, h.hellos[1].Calls)
			require.EqualValues(t, 7, h.hellos[1].RunNumber)
			require.Equal(t, h.hellos[0].Run, h.hellos[1].Run)
		})
	})
}

func TestHelperSleepsBetweenSnapshots(t *testing.T) {
	t.Parallel()
	p := startRank(newQuickHost(t))
	p.do("private a", fieldBytes)
	p.do("checkpoint - 1", client.Deferred)
	p.do("wait - 60")
	waitUntil(t, func() bool {
		before, _ := os.ReadFile(helperOf(p.Process.Pid) + "/schedstat")
		time.Sleep(300 * time.Millisecond)
		after, err := os.ReadFile(helperOf(p.Process.Pid) + "/schedstat")
		return err == nil && string(before) == string(after)
	})
}

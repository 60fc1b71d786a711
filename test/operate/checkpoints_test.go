package operate_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
)

func TestPinDrainRollbackAndReset(t *testing.T) {
	s := up(t, local.Config{})
	require.Equal(t, "[]\n", s.says("list", "--json"))
	require.Contains(t, s.kedge("drain", "--wait").exits(2).err.String(), "nothing to drain")
	require.Contains(t, s.kedge("halt").exits(2).err.String(), "no run is going on")
	for _, verb := range []string{"pin", "unpin", "verify", "rollback"} {
		require.Contains(t, s.kedge(verb, "42").exits(2).err.String(), "there is no checkpoint 42")
	}

	s.runTo(10)
	first := decode[checkpoint](t, s.says("drain", "--wait", "--json"))
	require.Equal(t, checkpoint{first.ID, 10, "durable", false}, first)
	require.Contains(t, s.says("list", "--json"), `"pinned":false`)
	require.Contains(t, s.says("pin", " "+first.id()+"\r"), "Pinned checkpoint "+first.id()+" (step 10)")
	for _, step := range []int64{20, 30, 40} {
		s.runTo(step)
		s.says("drain")
		require.Contains(t, s.says("drain", "--wait"), "it is durable")
	}
	require.Equal(t, checkpoint{first.ID, 10, "durable", true}, s.list()[0])
	require.Regexp(t, first.id()+` +10 +durable .* pinned\n`, s.says("list"))

	back := decode[checkpoint](t, s.says("rollback", first.id(), "--json"))
	require.Equal(t, back.ID, s.newest().ID)
	require.EqualValues(t, 10, s.runTo(15))
	s.says("unpin", first.id())
	require.False(t, slices.ContainsFunc(s.list(), func(k checkpoint) bool { return k.Pinned }))

	for reply, status := range map[string]int{"no\n": 2, "\n": 2, "\x04": 2} {
		p := s.kedge("reset")
		keyboard := p.onTerminal()
		p.await(&p.out, "Type yes")
		_, err := io.WriteString(keyboard, reply)
		require.NoError(t, err)
		p.exits(status)
	}
	require.NotEmpty(t, s.list())
	p := s.kedge("reset")
	_, err := io.WriteString(p.onTerminal(), " Yes \n")
	require.NoError(t, err)
	p.exits(0)
	require.Empty(t, s.list())

	require.Zero(t, s.runTo(5))
	require.Contains(t, s.kedge("reset").exits(2).err.String(), "--yes")
	require.NotEmpty(t, s.list())
	require.JSONEq(t, `{"ok":true}`, s.says("reset", "--yes", "--json"))
	require.Empty(t, s.list())
}

func TestHaltStopsARunWithACheckpoint(t *testing.T) {
	s := up(t, local.Config{})
	cfg, log := model(1_000_000), &ocean.Log{}
	cfg.Pace = 20 * time.Millisecond
	ranks, err := ocean.Start(t.Context(), s.Cluster, s.Placement(4, 0), cfg, log)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(log.Events(ocean.Saved)) > 0 }, patience, tick)
	require.Regexp(t, `Run +4 of 4 ranks(.|\n)*Modes +copy on 4 ranks: \w`, s.says("status"))
	s.says("halt")
	require.NoError(t, ranks.Wait())
	require.Equal(t, log.Last(ocean.Stopped).Step, s.newest().Step)
}

func TestDrainShowsProgressAndGivesUpWhenTold(t *testing.T) {
	s := up(t, local.Config{AgentArgs: []string{"--drain-rate", "1kB/s"}})
	cfg := model(100)
	cfg.Width, cfg.Height, cfg.StopAt = 1024, 1024, 1
	_, err := ocean.RunOn(t.Context(), s.Cluster, s.Placement(4, 0), cfg)
	require.NoError(t, err)

	logged, drawn := s.kedge("drain", "--wait").start(), s.kedge("drain", "--wait")
	drawn.onTerminal()
	require.Contains(t, s.kedge("drain", "--wait", "--timeout", "3s").exits(6).err.String(), "did not finish in time")
	logged.await(&logged.err, "% of 24 MiB").interrupt().exits(130)
	require.NotContains(t, logged.err.String(), "\x1b")
	drawn.await(&drawn.out, "] draining ").interrupt().exits(130)
	require.Equal(t, "saved", s.newest().State)
}

func TestVerifyMendsWhatItCanAndFailsOnTheRest(t *testing.T) {
	s := up(t, local.Config{PlainStore: true})
	s.runTo(10)
	k := decode[checkpoint](t, s.says("drain", "--wait", "--json"))
	require.Equal(t, "checkpoint "+k.id()+" (step 10) is intact\n", s.says("verify"))

	inStore := s.files(s.StoreDir(), "checkpoints", "*", "*", "*.bundle")[0]
	s.damage(inStore)
	require.Contains(t, s.kedge("verify", "--store-only").exits(7).out.String(), "(not mended)")
	require.Contains(t, s.says("verify", k.id()), "was damaged, and is mended")
	require.Contains(t, s.says("verify", "--store-only", "--json"), `"findings":[],"ok":true`)

	// With the disks gone, the damaged copy is the only one.
	require.NoError(t, s.Wipe("all"))
	s.damage(inStore)
	require.NoError(t, s.Start(t.Context(), "all"))
	require.Contains(t, s.kedge("verify", "--json").exits(7).out.String(), `"ok":false`)
	require.Equal(t, "lost", s.newest().State)
	require.Contains(t, s.kedge("restore-plan").exits(8).out.String(), "nothing:")
	require.Regexp(t, `^CRITICAL .*\n +no checkpoint can be restored`, s.says("status"))
}

func TestListAndVerifyWorkFromTheStoreAlone(t *testing.T) {
	s := up(t, local.Config{PlainStore: true})
	s.runTo(10)
	s.says("drain", "--wait")
	s.says("pin", s.newest().id())
	live := s.says("list", "--json")
	copied := filepath.Join(t.TempDir(), "a copy")
	require.NoError(t, exec.Command("cp", "-r", s.StoreDir(), copied).Run())
	require.NoError(t, s.Kill("all"))

	status, list := s.kedge("status").start(), s.kedge("list", "--json").start()
	require.Contains(t, command(t, "verify", "--store", copied).exits(0).err.String(), "from the store alone")
	require.Contains(t, command(t, "verify", "--store", copied, "--store-only", "42").exits(2).err.String(), "no checkpoint 42")
	require.NoError(t, os.Remove(s.files(copied, "checkpoints", "*", "*", "*.bundle")[0]))
	require.Contains(t, command(t, "verify", "--store", copied, "--store-only").exits(7).out.String(), "(not mended)")
	for _, manifest := range s.files(copied, "checkpoints", "*", "manifest-*") {
		s.damage(manifest)
	}
	require.Contains(t, command(t, "list", "--store", copied, "--store-only", "--json").exits(0).out.String(), `"state":"lost"`)

	require.JSONEq(t, live, list.exits(0).out.String())
	require.Contains(t, list.err.String(), "from the store alone")
	require.Contains(t, status.exits(3).err.String(), "no leader answers")
}

func TestRecoverGoesOnWithoutMostNodesAndPastADamagedLog(t *testing.T) {
	s := up(t, local.Config{Nodes: 5, Racks: 5, PlainStore: true, RestoreWait: time.Second})
	s.runTo(10)
	k := decode[checkpoint](t, s.says("drain", "--wait", "--json"))
	s.says("pin", k.id()) // so that the log's last entry is not the only one that names it
	require.NoError(t, s.Kill("all"))
	entries := s.files(s.StoreDir(), "log", "*.copy")
	last := entries[len(entries)-1]
	s.damage(last)
	s.damage(last[:len(last)-len(".copy")])
	require.Contains(t, s.kedge("list", "--store-only").exits(7).err.String(), "kedge recover")

	require.NoError(t, s.Start(t.Context(), "node0", "node1"))
	p := s.kedge("recover", "--json").exits(0)
	require.Contains(t, p.err.String(), "was damaged")
	require.Equal(t, k.ID, decode[[]checkpoint](t, p.out.String())[0].ID)
	require.Contains(t, s.says("restore-plan"), "checkpoint "+k.id())
}

func TestBadInputIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	unused := filepath.Join(t.TempDir(), "typo")
	for _, c := range []struct {
		status int
		says   string
		args   []string
	}{
		{2, "KEDGE_STORE", []string{"status"}},
		{2, "Did you mean this?", []string{"statsu"}},
		{2, "kedge local --help", []string{"local", "upp"}},
		{2, "kedge list --help", []string{"list", "--jsno"}},
		{2, "kedge pin --help", []string{"pin"}},
		{2, "kedge reset --help", []string{"reset", "42", "--store", unused}},
		{2, "not a checkpoint's ID", []string{"pin", "latest"}},
		{2, "not a checkpoint's ID", []string{"verify", "0"}},
		{2, "not a checkpoint's ID", []string{"rollback", "99999999999999999999"}},
		{2, "a number and a unit", []string{"drain", "--timeout", "30"}},
		{2, "not a length of time", []string{"drain", "--timeout", "-1s"}},
		{2, "not a length of time", []string{"status", "--watch", "--every", "-1s", "--store", unused}},
		{2, "as in 3:1207", []string{"events", "--after", "12", "--store", unused}},
		{2, "--without", []string{"restore-plan", "--without", "node[3-", "--store", unused}},
		{2, "--listen", []string{"dashboard", "--listen", "7410", "--store", unused}},
		{2, "--token-file", []string{"dashboard", "--token-file", os.DevNull, "--store", unused}},
		{2, "--sample", []string{"doctor", "--sample", "1TB"}},
		{3, "no agent has used this store", []string{"list", "--store", unused}},
		{2, "there is no store", []string{"recover", "--store", unused}},
	} {
		p := command(t, c.args...).exits(c.status)
		require.Contains(t, p.err.String(), c.says)
		require.Empty(t, p.out.String())
	}
	require.NoDirExists(t, unused)
	require.Regexp(t, `^kedge version \d+\.\d+\.\d+`, command(t, "--version").exits(0).out.String())
}

package compat_test

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/test/testenv"
)

var seeds = flag.Uint64("histories", 1, "how many random histories each kind of program goes through")

// A kind is a way to use a library that stays the same through a history. See testdata/stamped.h.
type kind struct{ library, words string }

var kinds = []kind{
	{"scr", ""}, {"scr", "dated"}, {"scr", "tree"}, {"scr", "direct"}, {"scr", "direct tree"},
	{"veloc-client", ""}, {"veloc-client", "dated"},
}

// history runs a stamped program again and again. Whatever happens between, each restart
// must give all ranks the files of the newest checkpoint, with the user's edit if that is the last change.
type history struct {
	*job
	kind
	launches int
	began    []string // the checkpoints of the last launch that took any
	edited   string   // the checkpoint whose edit must be read
	settled  string   // the checkpoint of the last launch, if that ended well and wrote nothing after it
	pins     []uint64
}

type launch struct {
	steps, victim, call int // the call is counted from 1
	words               string
	env                 []string
}

func newHistory(t *testing.T, k kind, first launch) *history {
	source := "test/compat/testdata/stamped_" + strings.TrimSuffix(k.library, "-client") + ".c"
	// mpirun would wait a second before it ends the other ranks.
	j := newJob(t, compile(t, source, k.library), "VELOC_PERSISTENT=persistent", "OMPI_MCA_odls_base_sigkill_timeout=0")
	h := &history{job: j, kind: k}
	testenv.Output(t, h.with(first.env...).command(h.arguments(first)...))
	return h
}

func (h *history) arguments(l launch) []string {
	h.launches++
	return strings.Fields(fmt.Sprintln(h.launches, l.steps, l.victim, l.call, h.words, l.words))
}

func said(output, verb string) (stamps []string) {
	for _, match := range regexp.MustCompile(`(?m)^`+verb+` (\S+)$`).FindAllStringSubmatch(output, -1) {
		stamps = append(stamps, match[1])
	}
	return stamps
}

func stepOf(stamp string) (step int) {
	_, _ = fmt.Sscanf(stamp, "%d.", &step) // 0 for what is no stamp
	return step
}

func (h *history) newest() *pb.CheckpointInfo {
	all := h.list()
	return all[len(all)-1]
}

// launch checks what the ranks read, and returns whether one was killed.
func (h *history) launch(l launch) bool {
	newest, arguments := h.newest(), h.arguments(l)
	bytes, err := h.with(l.env...).command(arguments...).CombinedOutput()
	output := string(bytes)
	h.t.Log(l.env, arguments, "\n", strings.Join(regexp.MustCompile(`(?m)^(kedge|killed|rank|read).*`).FindAllString(output, -1), "\n"))
	killed, read := strings.Contains(output, "killed at "), said(output, "read")
	require.NotContains(h.t, output, ": expected ")
	if !killed {
		require.NoError(h.t, err, output)
		require.GreaterOrEqual(h.t, len(read), ranks)
	}
	for _, stamp := range read {
		h.check(stamp, read[0], said(output, "offered"), newest, arguments)
	}
	began := said(output, "began")
	h.settled = ""
	if len(began) > 0 {
		h.began, h.edited = began, ""
		if last := began[len(began)-1]; !killed && !strings.Contains(last, "+") {
			h.settled = last
		}
	}
	return killed
}

func (h *history) check(stamp, first string, offered []string, newest *pb.CheckpointInfo, arguments []string) {
	base, change, _ := strings.Cut(stamp, "+")
	require.Equal(h.t, first, stamp, "the ranks read different files")
	for _, name := range offered {
		require.Equal(h.t, name, base, "the files are not those of the checkpoint that was offered")
	}
	name, step := strings.TrimSuffix(newest.Label, " (only at its own paths)"), int(newest.Step)
	isNewest := stepOf(base) == step
	if h.library == "scr" {
		isNewest, step = base == name, stepOf(name)
	}
	// A killed launch's checkpoint may have been committed after the list was taken.
	isLater := slices.Contains(h.began, base) && stepOf(base) > step
	require.True(h.t, isNewest || isLater, "read %s, though the newest is %v", stamp, newest)
	if base == h.edited {
		require.Equal(h.t, "edit", change, "the edit was not read")
	}
	if !slices.Contains(arguments, "direct") {
		require.NotEqual(h.t, "output", change)
	}
}

// files returns what the restart files at their own paths hold.
func (h *history) files() map[string]string {
	found := map[string]string{}
	require.NoError(h.t, fs.WalkDir(os.DirFS(h.dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.HasPrefix(path, "restart/") && !strings.Contains(path, ".kedge-") {
			found[path] = h.read(path)
		}
		return err
	}))
	return found
}

func (h *history) edit() {
	for path, stamp := range h.files() {
		if h.settled != "" && stamp == h.settled {
			h.write(path, stamp+"+edit")
			h.edited = stamp
		}
	}
}

// copyDirectory goes on in a copy, and lets another job write in the first directory.
func (h *history) copyDirectory() {
	branch := h.t.TempDir()
	testenv.Output(h.t, testenv.Command(h.t, "cp", "-a", h.dir+"/.", branch))
	for path := range h.files() {
		h.write(path, "another.job")
	}
	h.dir = branch
}

func (h *history) archive() {
	if len(h.files()) > 0 {
		require.NoError(h.t, os.Rename(filepath.Join(h.dir, "restart"), filepath.Join(h.t.TempDir(), "archive")))
	}
	h.edited = ""
}

func (h *history) do(verb pb.Command_Verb, id uint64) {
	_, err := h.Do(h.t.Context(), &pb.Command{Verb: verb, Id: id})
	require.NoError(h.t, err)
}

// pin follows a launch that ended well, so that no commit is under way.
func (h *history) pin() {
	h.pins = append(h.pins, h.newest().Id)
	h.do(pb.Command_PIN, h.newest().Id)
}

func (h *history) rollBack(random *rand.Rand) {
	h.do(pb.Command_ROLLBACK, h.pins[random.IntN(len(h.pins))])
	h.began, h.settled = nil, ""
}

func (h *history) randomLaunch(random *rand.Rand) launch {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	return launch{
		steps: random.IntN(3), victim: random.IntN(ranks), words: pick("", "", "output") + " " + pick("", "quit"),
		env: []string{
			"SCR_FLUSH=" + pick("", "0", "1", "1", "2"), "SCR_CACHE_BYPASS=" + pick("", "0"), "SCR_GLOBAL_RESTART=" + pick("0", "0", "1"),
			"VELOC_MODE=" + pick("sync", "async"),
		},
	}
}

func TestRandomHistoriesRestartFromOneCheckpoint(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		for i, k := range kinds {
			t.Run(fmt.Sprintf("%s %s seed %d", k.library, k.words, seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, uint64(i)))
				h := newHistory(t, k, launch{steps: 1})
				h.pin()
				for range 6 {
					l := h.randomLaunch(random)
					killed, pins := random.IntN(2) == 0, random.IntN(2) == 0
					if killed {
						l.call = 1 + random.IntN(8)
					}
					if h.launch(l); !killed && pins {
						h.pin()
					}
					for _, event := range random.Perm(5)[:2] {
						t.Log("event", event)
						[]func(){h.edit, h.edit, h.copyDirectory, h.archive, func() { h.rollBack(random) }}[event]()
					}
				}
				h.launch(launch{})
			})
		}
	}
}

// Each launch is killed one file call later than the last, until one gets through. It starts from a
// pinned checkpoint whose paths a later one has, so it also has that to put back.
func TestAKillAtEachFileCallLeavesOneCheckpoint(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		kind
		launch
		rollBack bool
	}{
		{kind{"scr", "direct"}, launch{steps: 1, words: "output"}, true},
		{kind{"scr", "tree"}, launch{steps: 1, victim: 1, env: []string{"SCR_FLUSH=1", "SCR_GLOBAL_RESTART=1"}}, true},
		{kind{"scr", ""}, launch{steps: 1, env: []string{"SCR_CACHE_BYPASS=1"}}, false},
		{kind{"veloc-client", ""}, launch{steps: 1, victim: 1}, true},
	} {
		t.Run(fmt.Sprint(c.kind, c.env), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, c.kind, launch{steps: 1, env: c.env})
			h.pin()
			for killed := true; killed; {
				h.launch(launch{steps: 1, env: c.env})
				if c.rollBack {
					h.rollBack(rand.New(rand.NewPCG(0, 0)))
				}
				c.call++
				killed = h.launch(c.launch)
			}
			require.Greater(t, c.call, 4)
			h.launch(launch{env: c.env})
		})
	}
}

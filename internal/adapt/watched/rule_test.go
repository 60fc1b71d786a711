package watched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/format/retention"
)

const seeds = 60

func TestNoLaunchStartsFromATornSet(t *testing.T) {
	for _, diesAtSave := range []bool{false, true} {
		resumed := 0
		for seed := range uint64(seeds) {
			j := newTrial(t, seed)
			j.diesAtSave = diesAtSave
			require.Empty(t, j.run(), "seed %d, %+v, dies at each save: %v", seed, j.habits, diesAtSave)
			resumed += j.resumed
		}
		t.Log(resumed, "launches resumed from a checkpoint")
		require.Greater(t, resumed, seeds)
	}
}

// No set is held back here, so a flaw in the rule for a finished set has nothing to hide behind.
func TestNoLaunchOfACheckedJobStartsFromATornSet(t *testing.T) {
	resumed := 0
	for seed := range uint64(seeds / 3) {
		j := newTrial(t, seed)
		if j.marks {
			continue // --done holds nothing back either, so the test above has these
		}
		j.diesAtSave, j.patterns.Checker, j.tamper = true, sameSizes, doubleNewest
		require.Empty(t, j.run(), "seed %d, %+v", seed, j.habits)
		resumed += j.resumed
	}
	require.Greater(t, resumed, seeds/3)
}

// In this trial, the job's first two finished sets are each met when the program has purged the same one of their files.
func TestAHalfPurgedSetIsNoFirstCheckpoint(t *testing.T) { require.Empty(t, newTrial(t, 949).run()) }

// A rank's death closes its files, and the Session goes on for as long as the job's script does.
func TestNoSetThatADeathHasClosedIsSaved(t *testing.T) {
	for seed := range uint64(seeds) {
		j := newTrial(t, seed)
		j.overlap()
		require.Empty(t, j.run(), "seed %d, %+v", seed, j.habits)
	}
}

func TestNoCheckVouchesForASetThatADeathHasClosed(t *testing.T) {
	for seed := range uint64(seeds / 3) {
		j := newTrial(t, seed)
		j.overlap()
		j.patterns.Checker = sameSizes
		require.Empty(t, j.run(), "seed %d, %+v", seed, j.habits)
	}
}

// doubleNewest reports each set under an odd label just below its own as well, so that one later set counts as two.
func doubleNewest(r *report) {
	sets := r.Sets
	r.Sets = maps.Clone(sets)
	for _, c := range sets {
		if step, _ := strconv.Atoi(c.Label); step > 0 && !c.Older {
			r.Sets[stepKey(step-1)] = listed{Label: strconv.Itoa(step - 1), Files: c.Files, Older: true, Linked: true}
		}
	}
}

// sameSizes is a check that passes any set with a whole one's sizes.
var sameSizes = fmt.Sprintf(`test $(cat "$@" | wc -c) = $((%d * ($# == 2 ? 2 : %d)))`, pieceBytes, modelRanks)

// Each case hides from the Session what one part of the rule goes by.
func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		flaw   string
		weaken func(j *trial)
	}{
		"the later labels": {"is torn", func(j *trial) {
			j.diesAtSave = true // or the next save would hide most torn ones
			j.tamper = func(r *report) {
				files := map[part]int{}
				for _, c := range r.Sets {
					for p := range c.Files {
						files[p] = []int{2, 1, 1}[p.Pattern]
					}
				}
				if r.Sets = maps.Clone(r.Sets); len(j.ranks) > 0 && len(r.Sets) > 0 {
					for _, later := range []string{"998", "999"} {
						r.Sets[byStep.key(later)] = listed{Label: later, Files: files}
					}
				}
			}
		}},
		"no open writer":         {"is torn", func(j *trial) { j.processes, j.diesAtSave, j.tamper = nil, true, doubleNewest }},
		"the second later label": {"is torn", func(j *trial) { j.overlap(); j.tamper = doubleNewest }},
		"the same sizes":         {"is torn", func(j *trial) { j.patterns.Checker = `true "$@"` }},
		"the later record": {"the log is", func(j *trial) {
			j.tamper = func(r *report) {
				for path, at := range r.Cuts {
					r.Cuts[path] = cut{Offset: at.Offset, Proven: true, Bytes: at.Bytes}
				}
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(seeds) {
				j := newTrial(t, seed)
				if c.weaken(j); strings.Contains(j.run(), c.flaw) {
					t.Log("seed", seed, "shows it")
					return
				}
			}
			t.Fatal("no seed shows the flaw")
		})
	}
}

// trial runs a program under real watchers and a real Session, and kills it now and then. The program goes on between any two orders.
type trial struct {
	*program
	patterns        Patterns
	rule            string // the store's, if that is known
	processes       []string
	tamper          func(*report)
	stored, pending [modelNodes]map[string][]byte
	resumed         int
	diesAtSave      bool
	lingers         bool // the Session looks once more after the ranks have died
}

var errKilled = errors.New("killed")

func newTrial(t *testing.T, seed uint64) *trial {
	r := rand.New(rand.NewPCG(seed, 0))
	coin := func() bool { return r.IntN(2) == 0 }
	root, err := os.MkdirTemp("/dev/shm", "kedge-rule.") // a disk's syncs would take most of the time
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(root) })
	t.Chdir(root)
	j := &trial{program: &program{T: t, root: root, rand: r, habits: habits{coin(), coin(), coin(), coin(), coin(), coin(), coin(), coin(), coin()}},
		patterns: Patterns{Restart: []string{"own/r.{step}.{rank}.*", "shared/all.{step}"}, Output: []string{`shared/log.{rank}=STEP\n{step}`}, Prune: coin(),
			StartFrom: noInput, Checker: fmt.Sprint(3 * modelRanks * pieceBytes)},
		processes: []string{"/proc/self"}, tamper: func(*report) {}}
	if j.patterns.Flushed = !j.buffers && coin(); j.marks {
		j.patterns.Done = "own/done.{step}.{rank}"
	}
	j.rule = []string{"2", "2", "2,6steps:9", ""}[seed%4]
	if j.hasInput {
		j.patterns.StartFrom, j.patterns.Checker = "0", ""
	}
	if !j.logs {
		j.patterns.Output, j.patterns.Flushed = nil, false
	}
	require.NoError(t, os.Mkdir("shared", private))
	for node := range modelNodes {
		require.NoError(t, os.MkdirAll(filepath.Join(j.nodeDir(node), "own"), private))
		require.NoError(t, os.Symlink("../shared", filepath.Join(j.nodeDir(node), "shared")))
	}
	for rank := 0; rank < modelRanks && j.hasInput; rank++ {
		for _, one := range j.pieces(rank, 0) {
			j.writeAndClose(j.open(one.path, 0), one, 0, pieceBytes)
		}
	}
	return j
}

// overlap has the program finish each set, which has its full size, only once it has begun the next.
func (j *trial) overlap() {
	j.lingers, j.closesLate, j.preallocates = true, true, true
	j.marks, j.patterns.Done = false, ""
}

// run returns the first flaw in what a launch starts from.
func (j *trial) run() string {
	const kills = 10
	for launch := 1; ; launch++ {
		ordersLeft := 20 + j.rand.IntN(70)
		if launch > kills {
			ordersLeft, j.diesAtSave = math.MaxInt, false
		}
		from, flaw, err := j.launch(fmt.Sprint("trial-", launch), ordersLeft)
		if flaw != "" || from == modelSteps {
			return flaw
		} else if err != nil && !errors.Is(err, errKilled) {
			return err.Error()
		} else if launch > kills+1 {
			return "the last set was not saved"
		} else if from > 0 {
			j.resumed++
		}
		if j.stored[0] != nil && j.rand.IntN(2) == 0 {
			require.NoError(j, os.RemoveAll(filepath.Join(j.nodeDir(j.rand.IntN(modelNodes)), "own")))
		}
	}
}

func (j *trial) launch(run string, ordersLeft int) (from int, flaw string, err error) {
	ctx, cancel := context.WithCancel(j.Context())
	defer cancel()
	s, err := NewSession(ctx, Config{Patterns: j.patterns, Run: run, Store: "/store", Ranks: modelRanks, Say: func(string) {}})
	require.NoError(j, err)
	if rule := retention.Stored(j.rule); j.rule != "" {
		s.chooser.rule.Store(&rule)
	}
	var watchers []*watcher
	for node := range modelNodes {
		w := newWatcher()
		w.connect = func(client.Options) (keeper, error) {
			return &shelf{trial: j, node: node, names: map[string]bool{}}, nil
		}
		w.processes, w.vacate = func() []string { return j.processes[:min(len(j.processes), len(j.ranks))] }, func() error { return nil }
		watchers, s.Nodes = append(watchers, w), append(s.Nodes, Node{Name: fmt.Sprint("node", node)})
		defer w.close()
	}
	defer j.kill()
	pace := 0
	s.ask = func(ctx context.Context, orderFor func(int) order) (reports []report, err error) {
		reports = make([]report, modelNodes)
		for _, node := range j.rand.Perm(modelNodes) {
			// No node hears that a set is saved unless all have committed it.
			verb := orderFor(node).Verb
			mayDie := verb != commit && (!j.lingers || verb == list)
			ordersLeft--
			if isDue := ordersLeft <= 0 && mayDie; isDue || j.diesAtSave && verb == release {
				return nil, errKilled
			}
			// The program stands still for some whole saves, and races through others.
			if j.rand.IntN(16) == 0 {
				pace = []int{0, 0, 1, 6}[j.rand.IntN(4)]
			}
			j.advance(j.rand.IntN(pace + 1))
			require.NoError(j, os.Chdir(j.nodeDir(node)))
			if reports[node], err = watchers[node].obey(ctx, orderFor(node)); err != nil {
				return nil, err
			}
			j.tamper(&reports[node])
		}
		return reports, nil
	}
	env, err := s.Restore(ctx)
	if err != nil {
		return 0, "", err
	}
	_, err = fmt.Sscanf(env[1], "KEDGE_RESTORED_STEP=%d", &from)
	if flaw = j.flaw(from); flaw != "" {
		return from, flaw, err
	}
	for j.start(from); err == nil && j.advance(j.rand.IntN(20)); {
		err = s.saveNewest(ctx, false)
	}
	if err == nil {
		err = s.finish(ctx)
	} else if errors.Is(err, errKilled) && j.lingers {
		j.kill()
		ordersLeft = math.MaxInt
		err = cmp.Or(s.saveNewest(ctx, false), err)
	}
	return from, "", err
}

// shelf stands in for the client library, and keeps one checkpoint.
type shelf struct {
	*trial
	node   int
	record []byte
	names  map[string]bool // of the staged files
}

func (k *shelf) Probe() (client.Info, error) {
	if k.stored[k.node] == nil {
		return client.Info{}, client.ErrNone
	}
	return client.Info{}, nil
}

func (k *shelf) SavedSize(name string) (int64, error) { return int64(len(k.stored[k.node][name])), nil }

func (k *shelf) SavedEntries() (all []client.Entry, err error) {
	for name, data := range k.stored[k.node] {
		all = append(all, client.Entry{Name: name, Bytes: int64(len(data)), File: name != RecordRegion})
	}
	return all, nil
}

func (k *shelf) Restore() (client.Info, error) {
	copy(k.record, k.stored[k.node][RecordRegion])
	return client.Info{}, nil
}

func (k *shelf) staged(name string) string {
	return filepath.Join(k.root, fmt.Sprintf("%d-%x", k.node, name))
}

func (k *shelf) ReadPath(name string) (string, error) {
	return k.staged(name), os.WriteFile(k.staged(name), k.stored[k.node][name], 0o600)
}

func (k *shelf) WritePath(name string) (string, error) {
	k.names[name] = true
	return k.staged(name), nil
}

func (k *shelf) Protect(_ string, data any) error {
	k.record, _ = data.([]byte)
	return nil
}

func (k *shelf) Unprotect(name string) error {
	delete(k.names, name)
	return nil
}

func (k *shelf) Checkpoint(int64, client.Flags) (err error) {
	k.pending[k.node] = map[string][]byte{RecordRegion: k.record}
	for name := range k.names {
		if k.pending[k.node][name], err = os.ReadFile(k.staged(name)); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(k.pending[:], func(part map[string][]byte) bool { return part == nil }) {
		k.stored, k.pending = k.pending, [modelNodes]map[string][]byte{}
	}
	return nil
}

func (*shelf) Wait(client.Level, time.Duration) (client.Info, error) { return client.Info{}, nil }
func (*shelf) Hold(string)                                           {}
func (*shelf) Close() error                                          { return nil }

//go:build faketime

package hours

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/run"
	"halyard.example/kedge/internal/store"
)

var (
	seed           = flag.Uint64("seed", 1, "of the campaign")
	days           = flag.Float64("days", 7, "that the campaign's allocations last in all")
	allocationTime = flag.Duration("allocation", 12*time.Hour, "the length of each")
	trace          = flag.Bool("trace", false, "log the drain and the list at each of the operator's looks")
	first          = flag.Bool("first", false, "exit at the first thing that is wrong")
	with           = flag.String("with", "", "the campaign's features, with commas between (default random ones)")
)

// A feature is in use for a whole campaign, or in some of its allocations.
type feature string

const (
	months   feature = "months" // the rule keeps the first checkpoint of each of the model's months
	diskless feature = "diskless"
	tight    feature = "tight" // the disks are no larger than `kedge plan` asks

	pins      feature = "pins" // by the model and by an operator
	verify    feature = "verify"
	outages   feature = "outages"   // of the store
	shrink    feature = "shrink"    // for the last drain
	keepers   feature = "keepers"   // a small job of them stands by
	successor feature = "successor" // the next allocation starts early, and takes over
)

var (
	lasting = []feature{months, diskless, tight}
	passing = []feature{pins, verify, outages, shrink, keepers, successor}
)

const (
	drainTime    = 2000 * time.Second
	failureEvery = 3 * time.Hour
)

// plan is all that a campaign depends on.
type plan struct {
	seed                   uint64
	allocationTime, length time.Duration // of each, and of all together
	given                  []feature     // nil if they are drawn
}

// campaign is a job that goes through one allocation after another. Its goroutines hold mu whenever they touch it.
type campaign struct {
	*testing.T
	plan
	dir, store string
	began      time.Time
	lasting    []feature
	bandwidth  *pipe // of the store
	outage     outage
	background sync.WaitGroup

	mu          sync.Mutex
	hosts       map[string]*host
	allocations []*allocation
	events      []history.Event
	progress
}

// Each of these has two short allocations.

func TestCampaignWithKeepers(t *testing.T) {
	plan{6, 4 * time.Hour, 6 * time.Hour, []feature{months, pins, keepers}}.run(t)
}

func TestCampaignWithChecks(t *testing.T) {
	plan{2, 4 * time.Hour, 7 * time.Hour, []feature{months, pins, verify, shrink}}.run(t)
}

func TestCampaignWithOutages(t *testing.T) {
	plan{4, 4 * time.Hour, 6 * time.Hour, []feature{diskless, outages, successor}}.run(t)
}

func TestCampaignLong(t *testing.T) {
	p := plan{seed: *seed, allocationTime: *allocationTime, length: time.Duration(*days * float64(24*time.Hour))}
	for name := range strings.FieldsFuncSeq(*with, func(r rune) bool { return r == ',' }) {
		p.given = append(p.given, feature(name))
	}
	p.run(t)
}

func (p plan) run(t *testing.T) {
	c := &campaign{T: t, plan: p, began: time.Now(), hosts: map[string]*host{}, progress: progress{monthsStored: map[int64]bool{}}}
	// A real disk would take most of the test's time, so the build lets memory pass for one.
	t.Setenv(medium.TrustEnv, "1")
	memory, err := os.MkdirTemp("/dev/shm", "kedge-hours-")
	require.NoError(t, err)
	defer os.RemoveAll(memory)
	c.dir, c.store, c.bandwidth = memory, filepath.Join(memory, "store"), newPipe(int64(working*nodeBytes/drainTime.Seconds()), smallScale, time.Second)
	require.NoError(t, setup.InitAt(t.Context(), c.store))
	defer store.Interpose(func(dir string, st store.Store) store.Store {
		if dir != c.store { // a node keeps its records in one too
			return st
		}
		return failingStore{st, &c.outage}
	})()
	defer run.SimulateAgents(c.runAgent)()
	debug.SetGCPercent(400)
	c.lasting = c.draw(c.dice(), lasting)
	c.say("seed %d, with %v", c.seed, c.lasting)
	if slices.Contains(c.lasting, months) {
		c.record(history.Event{Op: history.Rule, Step: monthSteps, Size: monthsKept})
	}

	operating, stop := context.WithCancel(t.Context())
	var operators sync.WaitGroup
	operators.Go(func() { c.watchList(operating) })
	var last *allocation
	for held, n := time.Duration(0), 0; !t.Failed(); n++ {
		isLast := c.length-held <= c.allocationTime
		last = c.allocate(n, last, isLast)
		if held += c.awaitNext(c.dice(n, "queue"), last).Sub(last.began); isLast {
			break
		}
	}
	c.background.Wait()
	stop()
	operators.Wait()
	c.judge()
}

// dice are one goroutine's, so that a seed gives the same faults however the agents' work falls.
type dice struct{ *rand.Rand }

func (c *campaign) dice(purpose ...any) dice {
	return dice{rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, c.seed, purpose))))}
}

func (d dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)))
}

// about returns the time to an event that comes at random, so often on average.
func (d dice) about(mean time.Duration) time.Duration {
	return time.Duration(d.ExpFloat64() * float64(mean))
}

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// draw returns the features that were given, or else each with even odds.
func (c *campaign) draw(d dice, from []feature) []feature {
	return slices.DeleteFunc(slices.Clone(from), func(f feature) bool {
		if c.given != nil {
			return !slices.Contains(c.given, f)
		}
		return oneOf(d, false, true)
	})
}

func (c *campaign) say(format string, args ...any) {
	fmt.Fprintln(c.Output(), time.Since(c.began).Round(time.Second), fmt.Sprintf(format, args...))
}

func (c *campaign) wrong(format string, args ...any) {
	c.say("WRONG: "+format, args...)
	if c.Fail(); *first {
		os.RemoveAll(c.dir)
		os.Exit(1)
	}
}

func now() history.Time { return history.Time(time.Now().UnixMicro()) }

// record adds an event to the history. It is over by now, unless it says when.
func (c *campaign) record(e history.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.Call == 0 {
		e.Call = now()
	}
	if e.Return == 0 {
		e.Return = now()
	}
	c.events = append(c.events, e)
}

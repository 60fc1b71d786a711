package watched

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// program is made from a seed, and knows which of its sets are whole. Each rank is on a node of its own.
type program struct {
	*testing.T
	random              *rand.Rand
	ranks, files, drift int
	growth, noise       int64 // of a file from set to set, in thousandths
	period              int   // the sets between have only a field that no restart needs
	flawed              map[int]flaw

	sets         *sets
	clock        int
	bytes        map[string]int64
	done         []int // by rank: the last step that it has left
	saved        int
	trusted      int // the newest whole set that was saved
	held         map[int]bool
	checkpointed []remembered
}

// flaw is how a rank gives a set up. It writes only so many thousandths of its last file, and with none leaves it out.
type flaw struct{ rank, thousandths int }

const programSteps = 60

func newProgram(t *testing.T, seed uint64) *program {
	r := rand.New(rand.NewPCG(seed, 1))
	p := &program{T: t, random: r, ranks: 1 + r.IntN(4), files: 2 + r.IntN(2), drift: r.IntN(4), growth: r.Int64N(2) * r.Int64N(20),
		noise: r.Int64N(2) * r.Int64N(20), period: 1, flawed: map[int]flaw{}, bytes: map[string]int64{}, held: map[int]bool{}}
	switch seed % 3 {
	case 1:
		for step := 8 + r.IntN(10); step < programSteps; step += 1 + r.IntN(10) {
			f := flaw{r.IntN(p.ranks), r.IntN(2) * r.IntN(400)}
			for range 1 + r.IntN(5) {
				p.flawed[step], step = f, step+1
			}
		}
	case 2:
		p.period = 2 + r.IntN(12)
	}
	m, err := Patterns{Restart: []string{"p{rank}/{step}"}}.compile()
	require.NoError(t, err)
	p.sets, p.done = newSets(m, p.ranks, &record{Step: -1}), make([]int, p.ranks)
	if p.period > 1 || r.IntN(2) == 0 {
		start := []string{"p0/0/never-written"}
		for rank := range p.ranks {
			start = append(start, fmt.Sprintf("p%d/0/f0", rank))
		}
		p.sets.startFrom(start)
	}
	if p.period > 1 && seed%2 == 0 {
		p.sets.seal = "f1"
	}
	return p
}

func (p *program) isWhole(step int) bool {
	_, flawed := p.flawed[step]
	return !flawed && step%p.period == 0
}

// writes returns what a rank does for a set. It makes each file at its full size, and later comes back to fill it.
func (p *program) writes(rank, step int) (all []func()) {
	create := func(name string, bytes int64) {
		path := fmt.Sprintf("p%d/%d/%s", rank, step, name)
		all = append(all, func() {
			p.clock++
			p.bytes[path] = bytes
			n, _ := p.sets.parse(path)
			p.sets.note(rank, n, write{Path: path, ModifiedNs: int64(p.clock), Listing: p.clock})
		}, func() {})
	}
	if p.period > 1 {
		create("field", 5000)
	}
	for file := 0; file < p.files && step%p.period == 0; file++ {
		thousandths := 1000 + p.growth*int64(step/p.period) + p.random.Int64N(p.noise+1)
		if f, flawed := p.flawed[step]; flawed && f.rank == rank && file == p.files-1 {
			thousandths = int64(f.thousandths)
		}
		if thousandths > 0 {
			create(fmt.Sprint("f", file), 1000*thousandths)
		}
	}
	return append(all, func() { p.done[rank] = step })
}

func (p *program) look(finished bool) {
	saveNewest(p.sets, p.bytes, finished, func(c *set, v verdict) {
		step := int(c.step)
		for rank, done := range p.done {
			require.GreaterOrEqual(p, done, step, "rank %d is still writing the set that was saved", rank)
		}
		if p.checkpointed = v.model.shares(p.ranks); v.hold != "" {
			p.held[p.saved] = true
		}
		if p.saved = step; p.isWhole(step) {
			p.trusted = step
			require.Empty(p, v.model.Doubt, "a relaunch would refuse the whole set %d", step)
		} else if p.period == 1 || p.trusted > 0 || p.sets.seal != "" { // only a seal tells a field from a first restart set
			require.True(p, p.held[p.trusted], "the stump %d has displaced the whole set %d", step, p.trusted)
			require.NotEmpty(p, v.model.Doubt, "a relaunch would start from the stump %d", step)
			require.Equal(p, 1, p.period, "the set %d has no restart files", step)
		} else {
			require.Empty(p, v.model.required(), "the set %d lacks what the program is known to write, or a launch from it would not say so", step)
		}
	})
}

// relaunch goes back to the newest checkpoint, with only what its records say.
func (p *program) relaunch() {
	text, err := json.Marshal(p.checkpointed)
	require.NoError(p, err)
	var shares []remembered
	require.NoError(p, json.Unmarshal(text, &shares))
	p.sets = newSets(p.sets.matcher, p.ranks, &record{Step: int64(p.saved), Label: fmt.Sprint(p.saved)})
	p.sets.model = recall(shares, nil)
	for rank := range p.done {
		p.done[rank] = p.saved
	}
}

func (p *program) run() {
	pending := make([][]func(), p.ranks)
	for slowest := 0; slowest < programSteps; slowest = slices.Min(p.done) {
		rank := p.random.IntN(p.ranks)
		if step := p.done[rank] + 1; len(pending[rank]) == 0 && step <= min(slowest+1+p.drift, programSteps) {
			pending[rank] = p.writes(rank, step)
		}
		if len(pending[rank]) > 0 {
			pending[rank][0]()
			pending[rank] = pending[rank][1:]
		}
		// Sets may pile up unseen, but not the first few, which show what is usual.
		if slowest < 6 || p.random.IntN(8) == 0 {
			p.look(false)
		}
		if p.trusted > 2 && p.sets.model.Doubt == "" && p.random.IntN(300*p.ranks) == 0 {
			p.relaunch()
			clear(pending)
		}
	}
	p.look(true)
}

func TestOnlyWholeSetsOfGeneratedProgramsAreTrusted(t *testing.T) {
	for seed := range uint64(600) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := newProgram(t, seed)
			p.run()
			last := programSteps / p.period * p.period
			// Sizes that are random may at first happen to agree, and smaller ones then cost a pin.
			if len(p.flawed) == 0 {
				require.LessOrEqual(t, len(p.held), maxHolds*int(min(p.noise, 1)), "a program with no flaw was doubted")
			}
			if p.isWhole(last) {
				require.Equal(t, last, p.saved)
				require.Empty(t, p.sets.model.Doubt)
				require.Nil(t, p.sets.unsaved())
			} else {
				require.True(t, p.sets.unsaved() != nil || p.sets.model.Doubt != "", "the job would exit with 0 after a stump")
			}
		})
	}
}

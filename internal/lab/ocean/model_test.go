package ocean

import (
	"context"
	"crypto/rand"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"
)

var small = Grid{Width: 48, Height: 96, Seed: 7}

// inProcess runs work on each rank of a grid, with real sockets between them.
func inProcess(t *testing.T, g Grid, size int, work func(rank int, m *Model, p *peers) error) {
	book := newAddressBook(rand.Text(), size, nil, 0)
	var ranks errgroup.Group
	for rank := range size {
		ranks.Go(func() error {
			p, err := meet(t.Context(), book, rank, func(error) {})
			if err != nil {
				return err
			}
			m, err := NewModel(g, rank, size)
			if err != nil {
				return err
			}
			return work(rank, m, p)
		})
	}
	require.NoError(t, ranks.Wait())
}

func digestAfter(t *testing.T, g Grid, size int, steps int64) (digest uint64) {
	inProcess(t, g, size, func(rank int, m *Model, p *peers) error {
		for n := range steps {
			if err := m.step(n, p, func(string) error { return nil }); err != nil {
				return err
			}
		}
		total, err := p.reduce(m.digest(), sum)
		if rank == 0 {
			digest = total
		}
		return err
	})
	return digest
}

func TestResultDependsOnSeedAndStepButNotOnRanks(t *testing.T) {
	want := digestAfter(t, small, 1, 40)
	for _, size := range []int{2, 3, 7, small.Height} {
		require.Equal(t, want, digestAfter(t, small, size, 40), "%d ranks", size)
	}
	require.NotEqual(t, want, digestAfter(t, small, 1, 41))
	require.NotEqual(t, want, digestAfter(t, Grid{small.Width, small.Height, 8}, 1, 40))
}

func TestSeaKeepsItsWaterAndNeverRests(t *testing.T) {
	m, err := NewModel(small, 0, 1)
	require.NoError(t, err)
	volume := func() (total float64) {
		for _, height := range m.eta {
			total += height
		}
		return total
	}
	before := volume()
	require.NoError(t, m.spin(5000))
	require.InDelta(t, before, volume(), 1e-8)

	eta, u, v := slices.Clone(m.eta), slices.Clone(m.u), slices.Clone(m.v)
	require.NoError(t, m.step(5000, &peers{}, func(string) error { return nil }))
	land := 0
	for cell, depth := range m.depth[small.Width : len(m.depth)-small.Width] {
		require.Less(t, math.Abs(m.eta[cell]), 10.0)
		if depth == 0 {
			land++
			require.Zero(t, [3]float64{m.eta[cell], m.u[cell], m.v[cell]})
			continue
		}
		require.NotEqual(t, eta[cell], m.eta[cell])
		// A face against land carries no flow.
		require.True(t, u[cell] == 0 || u[cell] != m.u[cell])
		require.True(t, v[cell] == 0 || v[cell] != m.v[cell])
	}
	require.InDelta(t, 0.3, float64(land)/float64(len(eta)), 0.15)
}

func TestStripsCoverTheGrid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := Grid{minSide, rapid.IntRange(minSide, 5000).Draw(t, "height"), rapid.Uint64().Draw(t, "seed")}
		size, next := rapid.IntRange(1, min(64, g.Height)).Draw(t, "size"), 0
		for rank := range size {
			first, rows := g.strip(rank, size)
			require.Equal(t, next, first)
			require.Positive(t, rows)
			next += rows
		}
		require.Equal(t, g.Height, next)
	})
}

func TestOnlyAnUnannouncedDepartureIsALoss(t *testing.T) {
	for _, announced := range []bool{true, false} {
		book := newAddressBook(rand.Text(), 2, nil, 0)
		ctx, lost := context.WithCancelCause(t.Context())
		defer lost(nil)
		go func() {
			if p, err := meet(t.Context(), book, 1, func(error) {}); err == nil {
				if announced {
					p.leave()
				}
				for _, l := range p.links() {
					l.conn.Close()
				}
			}
		}()
		p, err := meet(t.Context(), book, 0, lost)
		require.NoError(t, err)
		require.ErrorContains(t, p.north.receive(make([]byte, 8)), "rank 1 has gone")
		require.Equal(t, announced, ctx.Err() == nil)
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"no mode":      func(c *Config) { c.Mode = "fork" },
		"out of range": func(c *Config) { c.Width, c.Height = 1<<20, 1<<40 },
		"cannot share": func(c *Config) { c.Height = 8 },
		"negative":     func(c *Config) { c.Every = -1 },
		"--stop-at":    func(c *Config) { c.Mode, c.StopAt = None, 5 },
		"give --every": func(c *Config) { c.Mode = Files },
	} {
		cfg := Defaults()
		change(&cfg)
		require.ErrorContains(t, cfg.Check(9), want)
	}
}

// Package overview shows all the members of an ensemble.
package overview

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
)

const askedAtOnce = 64

// Overview is an ensemble in its latest allocation.
type Overview struct {
	Allocation string   `json:"allocation"`
	Rate       int64    `json:"bytes_per_s"` // 0: no cap
	Members    []Member `json:"members"`
	Free       []string `json:"free_nodes"`
	Down       []string `json:"down_nodes"` // that nobody has claimed
}

// Member is one of its jobs.
type Member struct {
	Store   string   `json:"store"`
	State   string   `json:"state"`
	Nodes   []string `json:"nodes"`
	Saved   *int64   `json:"saved_step"`
	Durable *int64   `json:"durable_step"`
	Problem string   `json:"problem"` // the worst
}

// Look asks each working member's leader, and the other members' stores. Each gets up to limit.
func Look(ctx context.Context, location string, limit time.Duration) (*Overview, error) {
	place, err := store.Open(location)
	if err != nil {
		return nil, err
	}
	defer place.Close()
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	view, err := ensemble.Look(limited, place)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	o := &Overview{view.Allocation, view.Rate, make([]Member, len(view.Members)), view.Free, view.Down}
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for i, standing := range view.Members {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			m := Member{Store: standing.Store, State: standing.State, Nodes: standing.Nodes}
			if m.State != ensemble.Working || !m.askLeader(ctx) {
				if err := m.askStore(ctx); err != nil {
					m.Problem = err.Error()
				}
			}
			o.Members[i] = m
			return nil
		})
	}
	return o, asking.Wait()
}

func (m *Member) askLeader(ctx context.Context) (answered bool) {
	m.Problem = "no leader answers"
	c, err := console.Open(ctx, console.Options{Store: m.Store, Out: io.Discard, Err: io.Discard})
	if err != nil {
		return false
	}
	defer c.Close()
	status, err := c.Look(ctx, true)
	if err != nil {
		return false
	}
	summary := health.Summarize(status)
	m.State, m.Problem = summary.State, cmp.Or(summary.Problems...)
	if summary.Saved != nil {
		m.Saved = &summary.Saved.Step
	}
	if summary.Durable != nil {
		m.Durable = &summary.Durable.Step
	}
	return true
}

func (m *Member) askStore(ctx context.Context) error {
	st, err := store.Open(m.Store)
	if err != nil {
		return err
	}
	defer st.Close()
	told, err := jobstate.Read(ctx, st)
	if err != nil {
		return err
	} else if m.State == ensemble.Died {
		m.Problem = "its `kedge run` was killed; run it again to resume it, and free its nodes"
	} else if told != nil && m.State == ensemble.Away {
		m.State, m.Problem = told.State, told.Reason
	} else if told == nil && m.State == ensemble.Finished { // its store has changed since
		m.State = ensemble.Away
	}
	all, err := stored.List(ctx, st)
	for _, k := range slices.Backward(all) {
		if _, err := stored.Confirm(ctx, st, []*stored.Checkpoint{k}); err != nil {
			return err
		} else if info := k.Info; info.State == pb.StateDurable && !info.PassedOver {
			m.Durable = &info.Step
			break
		}
	}
	return err
}

// String is a table for people.
func (o *Overview) String() string {
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "STORE\tSTATE\tSAVED\tDURABLE\tNODES\tPROBLEM")
	for _, m := range o.Members {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", console.Printable(m.Store), m.State, step(m.Saved), step(m.Durable), nodes(m.Nodes), cmp.Or(console.Printable(m.Problem), "-"))
	}
	w.Flush()
	fmt.Fprintln(&out, "\nFree nodes:", nodes(o.Free))
	if len(o.Down) > 0 {
		fmt.Fprintln(&out, "Down when last tried:", nodes(o.Down))
	}
	if o.Rate > 0 {
		fmt.Fprintln(&out, "Cap on their drains together:", units.Rate(o.Rate))
	}
	return out.String()
}

func nodes(names []string) string { return cmp.Or(console.Printable(topology.Fold(names)), "-") }

func step(n *int64) string {
	if n == nil {
		return "-"
	}
	return fmt.Sprint(*n)
}

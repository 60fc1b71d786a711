package plan

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/control/placement"
)

// Spreading is what the run loses with its copies laid out in one way.
type Spreading struct {
	Copies    int     `json:"copies"`
	RowRacks  int     `json:"row_racks"` // 0: the topology names no rows
	Lost      float64 `json:"runtime_lost_percent"`
	Fallbacks float64 `json:"fallbacks"`
}

// spreadings prices two and three copies, and rows. If none are given, they are taken to be what an outage takes.
func spreadings(ctx context.Context, c Config, given *Report) ([]Spreading, error) {
	ways := []Spreading{{Copies: 2}, {Copies: 3, RowRacks: c.RowRacks}}
	rowRacks := c.RowRacks
	if rowRacks == 0 && c.Outage > 0 {
		rowRacks = c.OutageRacks
	}
	if rowRacks > 1 && rowRacks < c.racks() {
		ways = slices.Insert(ways, 1, Spreading{Copies: 2, RowRacks: rowRacks})
	}
	var priced []Spreading
	for _, way := range ways {
		other, r := c, given
		if other.Copies, other.RowRacks = way.Copies, way.RowRacks; other.racks() < way.Copies || other.validate() != nil {
			continue
		}
		if other.Copies != c.Copies || other.RowRacks != c.RowRacks {
			var err error
			if r, err = average(ctx, other, newLayout(other)); ctx.Err() != nil {
				return nil, ctx.Err()
			} else if err != nil {
				continue // the run would never end that way
			}
		}
		way.Lost, way.Fallbacks = r.Lost.Total, r.Fallbacks
		priced = append(priced, way)
	}
	return priced, nil
}

func (c Config) racks() int { return (c.Nodes + c.RackSize - 1) / c.RackSize }

// putInRows gives the nodes the zones that a leader would.
func (c Config) putInRows(nodes []placement.Node) {
	if c.RowRacks == 0 {
		return
	}
	room := int64(math.MaxInt64)
	if c.Diskless && c.Memory > 0 {
		room = c.job().MostHeld(c.Memory)
	}
	racks := make([]placement.Rack, c.racks())
	for i := range racks {
		racks[i] = placement.Rack{Name: strconv.Itoa(i), Within: []string{fmt.Sprint("row", i/c.RowRacks)}, Takers: min(c.RackSize, c.Nodes-i*c.RackSize), Room: room}
	}
	zones := placement.Zones(racks, placement.Load{Shares: c.Nodes, Bytes: int64(c.Nodes) * c.State, Copies: c.Copies})
	for i := range nodes {
		nodes[i].Zone = zones[nodes[i].Domain]
	}
}

func describeSpreadings(all []Spreading) string {
	var parts []string
	for _, s := range all {
		where := "in any racks"
		if s.RowRacks > 0 {
			where = fmt.Sprintf("across rows of %d racks", s.RowRacks)
		}
		parts = append(parts, fmt.Sprintf("%d %s lose %.2f%%, and the newest saved checkpoint %.1f times", s.Copies, where, s.Lost, s.Fallbacks))
	}
	return strings.Join(parts, "\n"+strings.Repeat(" ", 16))
}

package roles

import (
	"math"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/placement"
)

// A node's room counts as greater only once it has grown by one part in roomSlack, or a job at the edge would change its zones at every call.
const roomSlack = 8

// zoning is what the zones were last drawn from.
type zoning struct {
	zonesDue bool
	changes  int
	packing  float64                  // by how much the state compresses; 0 until that has been measured
	members  map[string][]*fleet.Node // by zone
}

// Zoning returns a number that changes whenever a node's zone does.
func (z *zoning) Zoning() int { return z.changes }

// NotePacking takes in by how much a checkpoint has compressed, and has the room of the diskless nodes looked at again.
func (z *zoning) NotePacking(ratio float64) { z.packing, z.zonesDue = ratio, true }

// drawZones decides which domains wider than a rack the job is to outlive. Unlike the partners, that never lags, since a commit goes by it.
func (ro *Roles) drawZones() {
	if !ro.misplaced && !ro.zonesDue {
		return
	}
	var zones map[string]string
	if ro.fleet.Layout.Nested() {
		zones = placement.Zones(ro.describeRacks(), ro.load())
	}
	ro.zonesDue, ro.members = false, map[string][]*fleet.Node{}
	for _, n := range ro.fleet.Live() {
		zone := zones[n.Domain()]
		if zone != "" {
			ro.members[zone] = append(ro.members[zone], n)
		}
		if n.SetZone(zone) {
			ro.changes++
			ro.NoteFleetMoved()
		}
	}
}

func (ro *Roles) describeRacks() []placement.Rack {
	racks := make([]placement.Rack, 0, ro.fleet.Domains())
	for name, nodes := range ro.fleet.Layout.Racks() {
		rack := placement.Rack{Name: name, Room: math.MaxInt64}
		for _, n := range nodes {
			standing := ro.fleet.Standing(n)
			if rack.Within == nil {
				rack.Within = n.Hello().Within
			}
			if apart := standing.Sick.GetApart(); len(apart) > len(rack.Apart) {
				rack.Apart = apart
			}
			if standing.TakesCopies() && !n.DiskTrouble() {
				rack.Takers, rack.Room = rack.Takers+1, min(rack.Room, ro.steadyRoom(n))
			}
		}
		racks = append(racks, rack)
	}
	return racks
}

// load goes by the ranks once all know their sizes. Between runs it goes by the newest checkpoint, which a repair would have to place.
func (ro *Roles) load() placement.Load {
	load := placement.Load{Copies: ro.fleet.CopiesWanted()}
	if ro.AllSized() {
		for _, n := range ro.fleet.Live() {
			if bytes := n.StateBytes(); bytes > 0 {
				load.Shares, load.Bytes = load.Shares+1, load.Bytes+bytes
			}
		}
	} else if all := ro.cat.Checkpoints; len(all) > 0 {
		for _, b := range all[len(all)-1].Record.Bundles {
			load.Shares, load.Bytes = load.Shares+1, load.Bytes+b.Bytes
		}
	}
	if load.Shares == 0 {
		load.Shares = len(ro.fleet.Live())
	}
	return load
}

func (ro *Roles) steadyRoom(n *fleet.Node) int64 {
	r, room := roleOf(n), ro.room(n)
	if room < r.room || room-r.room > r.room/roomSlack {
		r.room = room
	}
	return r.room
}

// room returns the bytes of each checkpoint that n can hold, before compression, and still skip no call.
func (ro *Roles) room(n *fleet.Node) int64 {
	job := sizing.Job{State: n.StateBytes(), Keep: ro.fleet.Keep(), Diskless: n.Hello().Diskless, Ratio: ro.packing}
	limit := n.Up().GetReport().GetUsage().GetDiskCap()
	if job.Diskless {
		limit = n.MemoryRoom()
	}
	if limit == 0 {
		return math.MaxInt64
	}
	return job.MostHeld(limit)
}

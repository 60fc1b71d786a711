package roles

import (
	"fmt"
	"math"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

// A node's room counts as greater only once it has grown by one part in roomSlack, or a job at the edge would change its zones at every call.
const roomSlack = 8

// zoning is what the zones were last drawn from.
type zoning struct {
	zonesDue bool
	given    bool // see givenZones
	changes  int
	lasting  int                      // see countLasting
	packing  float64                  // by how much the state compresses; 0 until that has been measured
	members  map[string][]*fleet.Node // by zone
	rests    map[string]rest          // of the zones that have given way
}

// rest is a time in which a domain is no zone. Trying it again may cost a call or two, so each is twice as long as the last.
type rest struct {
	until  time.Time // zero once it is over
	length time.Duration
}

const firstRest, longestRest = 10 * time.Minute, 160 * time.Minute

// HasZones reports whether any is wider than a rack.
func (z *zoning) HasZones() bool { return len(z.members) > 0 }

// Members returns a zone's live nodes.
func (z *zoning) Members(zone string) []*fleet.Node { return z.members[zone] }

// Stands reports whether there is such a zone, and it has not just given way.
func (z *zoning) Stands(zone string) bool {
	return len(z.members[zone]) > 0 && z.rests[zone].until.IsZero()
}

// GiveWay has a zone's parts take its place for a while. why says what is wrong with the nodes outside it.
func (ro *Roles) GiveWay(zone, why string) {
	if !ro.Stands(zone) {
		return
	}
	length := min(max(firstRest, 2*ro.rests[zone].length), longestRest)
	ro.rests[zone], ro.zonesDue = rest{ro.term.Now().Add(length), length}, true
	ro.term.Event(&pb.Event{Kind: "keep", Detail: fmt.Sprintf(
		"for %.0f minutes, saves do not wait for the nodes outside %s, since %s; only a durable checkpoint then survives its loss", length.Minutes(), zone, why)})
	ro.term.StepAgain()
}

// countLasting counts the checkpoints that stay on the nodes besides those of --keep and the drain. They are pins, and those that the store is owed.
func (ro *Roles) countLasting() {
	if !ro.fleet.Layout.Nested() {
		return
	}
	pins, others := 0, 0
	for _, k := range ro.cat.Checkpoints {
		if !k.Saved() || k.Durable() || k.Lost() {
			continue
		} else if ro.cat.Pinned(k.Record.Id) {
			pins++
		} else {
			others++
		}
	}
	if lasting := pins + max(0, others-ro.fleet.Keep()-sizing.Passing); lasting != ro.lasting {
		ro.lasting, ro.zonesDue = lasting, true
	}
}

func (ro *Roles) endRests() {
	for zone, r := range ro.rests {
		if !r.until.IsZero() && ro.term.Now().After(r.until) {
			ro.rests[zone], ro.zonesDue = rest{length: r.length}, true
		}
	}
}

// Zoning returns a number that changes whenever a node's zone does.
func (z *zoning) Zoning() int { return z.changes }

// NotePacking takes in by how much a checkpoint has compressed, and has the room of the diskless nodes looked at again.
func (z *zoning) NotePacking(ratio float64) { z.packing, z.zonesDue = ratio, true }

// drawZones decides which domains wider than a rack the job is to outlive. Unlike the partners, that never lags, since a commit goes by it.
func (ro *Roles) drawZones() {
	ro.endRests()
	zones, given := ro.givenZones()
	if ro.countLasting(); !ro.misplaced && !ro.zonesDue && given == ro.given {
		return
	}
	if !given && ro.fleet.Layout.Nested() {
		zones = placement.Zones(ro.describeRacks(), ro.load())
	}
	ro.zonesDue, ro.given, ro.members = false, given, map[string][]*fleet.Node{}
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

// givenZones returns the job's own zones, for as long as nodes wait to leave its checkpoints to keepers. Fewer nodes must not make the job outlive less.
func (ro *Roles) givenZones() (zones map[string]string, given bool) {
	zoning := ro.cat.Stored.Keeping.GetZoning()
	if ro.cat.Shrinks() {
		return ro.cat.Keepers.Zones, true
	} else if zoning == nil || !ro.cat.HasDonors() {
		return nil, false
	}
	zones = map[string]string{}
	for rack, nodes := range ro.fleet.Layout.Racks() {
		zones[rack] = placement.PlaceIn(zoning, nodes[0].Hello()).Zone
	}
	return zones, true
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
			if standing.KeepsPace() && !n.DiskTrouble() {
				rack.Takers, rack.Room = rack.Takers+1, min(rack.Room, ro.steadyRoom(n))
			}
		}
		rack.Within = slices.DeleteFunc(slices.Clone(rack.Within), func(domain string) bool { return !ro.rests[domain].until.IsZero() })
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
	job := sizing.Job{State: n.StateBytes(), Keep: ro.fleet.Keep() + ro.lasting, Diskless: n.Hello().Diskless, Ratio: ro.packing}
	limit := n.Up().GetReport().GetUsage().GetDiskCap()
	if job.Diskless {
		limit = n.MemoryRoom()
	}
	if limit == 0 {
		return math.MaxInt64
	}
	return job.MostHeld(limit)
}

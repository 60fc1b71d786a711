package placement

import "slices"

// A domain that has most of the nodes leaves the copies of all their shards to the few outside it. The fullest of those sets the time of a save.
const (
	// mostExtraShares is how many more nodes' shards each of them may have to hold than with an even spread.
	mostExtraShares = 3
	// Any link takes slightBytes in about a second, so that much is no burden even in more shares, up to mostSlightShares.
	slightBytes, mostSlightShares = 1 << 30, 64
)

// Rack is the live nodes of one.
type Rack struct {
	Name   string
	Within []string // the wider domains, from the widest down
	Takers int      // how many of its nodes can take copies
	Room   int64    // the bytes of one checkpoint that each of those can hold, with its own
	Apart  []string // the racks that it cannot reach
}

func (r Rack) isIn(domain string) bool { return r.Name == domain || slices.Contains(r.Within, domain) }

// Load is one checkpoint.
type Load struct {
	Shares int   // the nodes that have a part of it
	Bytes  int64 // of all parts; 0 if that is not known yet
	Copies int
}

// Zones returns each rack's zone, which is the widest domain around it that the job can outlive. That is one whose racks
// all reach the nodes outside it, and whose copies those can hold. A rack with no such domain is left out.
func Zones(racks []Rack, load Load) map[string]string {
	zones, judged := map[string]string{}, map[string]bool{}
	wider := map[string]bool{}
	for _, rack := range racks {
		for _, domain := range rack.Within {
			wider[domain] = true
		}
	}
	for _, rack := range racks {
		around := rack.Within
		if wider[rack.Name] { // its nodes have named their row, and no rack in it
			around = append(slices.Clip(around), rack.Name)
		}
		for _, domain := range around {
			if _, known := judged[domain]; !known {
				judged[domain] = canOutlive(domain, racks, load)
			}
			if judged[domain] {
				zones[rack.Name] = domain
				break
			}
		}
	}
	return zones
}

func canOutlive(domain string, racks []Rack, load Load) bool {
	var outside []*Rack
	var cuts [][]string
	all, takers, room := 0, 0, int64(0)
	// Where room is short everywhere, the racks would fare no better than the zone.
	share := load.Bytes / int64(max(1, load.Shares))
	roomInside := slices.ContainsFunc(racks, func(rack Rack) bool { return rack.isIn(domain) && rack.Takers > 0 && rack.Room >= 2*share })
	for i, rack := range racks {
		switch all += rack.Takers; {
		case rack.isIn(domain):
			if len(rack.Apart) > 0 {
				cuts = append(cuts, rack.Apart)
			}
		case roomInside && rack.Room < share:
		case rack.Takers > 0:
			if takers == 0 || rack.Room < room {
				room = rack.Room
			}
			outside, takers = append(outside, &racks[i]), takers+rack.Takers
		}
	}
	shutIn := func(apart []string) bool {
		return !slices.ContainsFunc(outside, func(rack *Rack) bool { return !slices.Contains(apart, rack.Name) })
	}
	if takers == 0 || slices.ContainsFunc(cuts, shutIn) {
		return false
	}
	// The nodes outside must hold the whole checkpoint once.
	shares, even := dividedUp(load.Shares, takers), max(2, dividedUp(2*load.Shares, all))
	if shares <= even {
		return true
	}
	bytes := float64(load.Bytes) / float64(load.Shares) * float64(shares+load.Copies-2)
	slight := bytes <= slightBytes && shares <= mostSlightShares
	return (slight || shares <= even+mostExtraShares) && heavySlack*bytes <= float64(room)
}

func dividedUp(a, b int) int { return (a + b - 1) / b }

package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

const (
	// recentAttempts is how far back a skip still counts against its node.
	recentAttempts = 20
	fullDisk       = 0.95
)

// blameless skips name the node that noticed, while the cause lies elsewhere.
var blameless = []string{"partner", "store", "unrestored", "replaced", "layout"}

// Tier is the use of memory or disk on the nodes that are up.
type Tier struct {
	Used         int64   `json:"used_bytes"`
	Cap          int64   `json:"cap_bytes"`
	Fullest      string  `json:"fullest_node"`
	FullestShare float64 `json:"fullest_share"`
}

// Mode is the ranks that take snapshots in one way for one reason.
type Mode struct {
	Mode   string `json:"mode"`
	Reason string `json:"reason"`
	Ranks  uint32 `json:"ranks"`
}

// Skip is one cause of skips. Node, Detail and AgeMs are of the latest, if it is still among the events.
type Skip struct {
	Cause  string `json:"cause"`
	Count  uint64 `json:"count"`
	Node   string `json:"node"`
	Detail string `json:"detail"`
	AgeMs  int64  `json:"age_ms"`
}

// Suspect is a node, or a domain whose nodes are all down.
type Suspect struct {
	Name   string `json:"name"`
	Domain string `json:"domain"`
	Why    string `json:"why"`

	weight int
}

// What holds the run up now comes before what it has already got over.
const (
	weightDownWithRanks = 1 << 20
	weightDied          = 1 << 16
	weightDisk          = 1 << 14
	weightSkip          = 1 << 8
	weightLate          = 1 << 6
	weightOther         = 1
)

func (t *Tier) add(node string, used, limit int64) {
	t.Used, t.Cap = t.Used+used, t.Cap+limit
	if share := float64(used) / float64(limit); limit > 0 && share > t.FullestShare {
		t.Fullest, t.FullestShare = node, share
	}
}

func (m *Summary) addNodes(s *pb.Status) {
	domains, modes := map[string]bool{}, map[Mode]uint32{}
	for _, n := range s.Nodes {
		if !n.Up {
			continue
		}
		if m.NodesUp++; len(n.Ranks) == 0 {
			m.Spares++
		}
		domains[n.Hello.GetDomain()] = true
		m.Memory.add(n.Hello.GetName(), n.Usage.GetMemoryUsed(), n.Usage.GetMemoryCap())
		m.Disk.add(n.Hello.GetName(), n.Usage.GetDiskUsed(), n.Usage.GetDiskCap())
		for _, mode := range n.Modes {
			modes[Mode{Mode: mode.Mode, Reason: mode.Reason}] += mode.Ranks
		}
	}
	m.Nodes, m.Domains, m.Modes = len(s.Nodes), len(domains), []Mode{}
	for mode, count := range modes {
		mode.Ranks = count
		m.Modes = append(m.Modes, mode)
	}
	slices.SortFunc(m.Modes, func(a, b Mode) int {
		return cmp.Or(cmp.Compare(b.Ranks, a.Ranks), cmp.Compare(a.Mode, b.Mode), cmp.Compare(a.Reason, b.Reason))
	})
}

func (m *Summary) addSkips(s *pb.Status) {
	latest := map[string]*pb.Event{}
	for _, e := range s.Events {
		switch e.Kind {
		case "skipped":
			latest[e.Cause] = e
			m.SkipsInARow++
		case "saved", "reset":
			m.SkipsInARow = 0
		}
	}
	m.Skips = []Skip{}
	for cause, count := range s.Totals.GetSkips() {
		skip := Skip{Cause: cause, Count: count}
		if e := latest[cause]; e != nil {
			skip.Node, skip.Detail, skip.AgeMs = e.Node, e.Detail, max(0, s.NowUnixMs-e.UnixMs)
		}
		m.Skips = append(m.Skips, skip)
	}
	slices.SortFunc(m.Skips, func(a, b Skip) int {
		return cmp.Or(cmp.Compare(latest[b.Cause].GetSerial(), latest[a.Cause].GetSerial()), cmp.Compare(a.Cause, b.Cause))
	})
}

// recentSkips returns the causes of the recent skips, by node, and how many attempts were looked at.
func recentSkips(events []*pb.Event) (causes map[string][]string, attempts int) {
	causes = map[string][]string{}
	for _, e := range slices.Backward(events) {
		if e.Kind == "skipped" && !slices.Contains(blameless, e.Cause) {
			causes[e.Node] = append(causes[e.Node], e.Cause)
		}
		if e.Kind == "skipped" || e.Kind == "saved" {
			if attempts++; attempts == recentAttempts {
				break
			}
		}
	}
	return causes, attempts
}

func suspects(s *pb.Status) []Suspect {
	skips, attempts := recentSkips(s.Events)
	// Every attempt waits for all its nodes at first, and a launcher answers one death by
	// killing every rank. So only a few nodes stand out, and none beside a dead one.
	few := min(8, max(1, len(s.Nodes)/4))
	if slices.ContainsFunc(s.Nodes, func(n *pb.NodeStatus) bool { return !n.Up && len(n.Ranks) > 0 }) {
		few = 0
		for name, causes := range skips {
			skips[name] = slices.DeleteFunc(causes, func(cause string) bool { return cause == "rank" })
		}
	}
	waitingFor, bereaved := s.Run.GetWaitingFor(), 0
	if len(waitingFor) > few {
		waitingFor = nil
	}
	for _, n := range s.Nodes {
		if n.Died > 0 {
			bereaved++
		}
	}
	var firstBereaved string
	for _, e := range s.Events {
		if e.Kind == "rank-died" || e.Kind == "run" {
			firstBereaved = e.Node
		}
	}
	all := []Suspect{}
	for _, nodes := range ByDomain(s.Nodes) {
		domain := nodes[0].Hello.GetDomain()
		whole := Suspect{Name: domain, Domain: domain, Why: fmt.Sprintf("all %d nodes down for %s", len(nodes), Span(nodes[0].DownForMs))}
		dead := len(nodes) > 1 && !slices.ContainsFunc(nodes, (*pb.NodeStatus).GetUp)
		if !dead && nodes[0].SickDomain {
			all = append(all, Suspect{Name: domain, Domain: domain, Why: "sick: " + nodes[0].Sick, weight: weightDisk * len(nodes)})
		}
		for _, n := range nodes {
			name := n.Hello.GetName()
			one := suspect(n, skips[name], attempts, slices.Contains(waitingFor, name), bereaved <= few || few > 0 && name == firstBereaved)
			one.noteEviction(s)
			if whole.weight += one.weight; !dead && one.weight > 0 {
				all = append(all, one)
			}
		}
		if dead {
			all = append(all, whole)
		}
	}
	slices.SortStableFunc(all, func(a, b Suspect) int { return cmp.Compare(b.weight, a.weight) })
	return all
}

func suspect(n *pb.NodeStatus, skips []string, attempts int, awaited, diedFirst bool) Suspect {
	s := Suspect{Name: n.Hello.GetName(), Domain: n.Hello.GetDomain()}
	var reasons []string
	note := func(applies bool, weight int, format string, args ...any) {
		if applies {
			reasons, s.weight = append(reasons, fmt.Sprintf(format, args...)), s.weight+weight
		}
	}
	note(!n.Up && len(n.Ranks) > 0, weightDownWithRanks, "down for %s, with ranks of this run", Span(n.DownForMs))
	note(!n.Up && len(n.Ranks) == 0, weightOther, "down for %s", Span(n.DownForMs))
	note(n.Died > 0 && diedFirst, weightDied, "%s died", Count(n.Died, "rank"))
	note(n.Up && n.DiskTrouble != "", weightDisk, "%s", n.DiskTrouble)
	note(n.Sick != "" && !n.SickDomain, weightDisk, "sick: %s", n.Sick)
	note(len(skips) > 0, weightSkip*len(skips), "skipped %d of the last %d (%s)",
		len(skips), attempts, strings.Join(slices.Compact(slices.Sorted(slices.Values(skips))), ", "))
	note(n.Late > 0, weightLate*int(min(n.Late, recentAttempts)), "late for %s in a row", Count(n.Late, "checkpoint"))
	note(n.Up && awaited, weightOther, "the open checkpoint waits for it")
	if u := n.Usage; n.Up && u.GetDiskCap() > 0 {
		note(float64(u.DiskUsed) > fullDisk*float64(u.DiskCap), weightOther, "disk %d%% full", 100*u.DiskUsed/u.DiskCap)
	}
	s.Why = strings.Join(reasons, "; ")
	return s
}

// ByDomain groups nodes by domain. Both are in the order in which people count: rack2 before rack10.
func ByDomain(nodes []*pb.NodeStatus) [][]*pb.NodeStatus {
	counted := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
	sorted := slices.SortedFunc(slices.Values(nodes), func(a, b *pb.NodeStatus) int {
		return cmp.Or(counted(a.Hello.GetDomain(), b.Hello.GetDomain()), counted(a.Hello.GetName(), b.Hello.GetName()))
	})
	var groups [][]*pb.NodeStatus
	for i, n := range sorted {
		if i == 0 || n.Hello.GetDomain() != sorted[i-1].Hello.GetDomain() {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], n)
	}
	return groups
}

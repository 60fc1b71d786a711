package fitness

import (
	"cmp"
	"maps"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// A path's score is the number of its last eight beats that had a loss. At 5% loss that comes to 3.7, and at 1% to 0.9.
const (
	cutScore = 8
	// A domain is sick if most of its nodes' paths score domainScore, and stays so while they score lingeringScore.
	domainScore    = 2.5
	lingeringScore = 1
	// A node alone has fewer paths to go by. The higher score also lets a domain's verdict come before its nodes'.
	nodeScore = 4
	// Either must be standsOut times worse than the other paths. If it is not, the whole network is slow.
	standsOut = 4
	// Fewer than fewPaths others may be clear by chance, and then only sureScore will do.
	fewPaths  = 8
	sureScore = 5
	// Up to mostHidden lossy domains are found though none stands out alone. Each costs another pass over the paths.
	mostHidden = 3
)

// Afflicted reports whether several of one node's own paths are bad. It cannot tell whether the others' are any better.
func Afflicted(paths []*pb.Path) bool {
	bad := 0
	for _, p := range paths {
		if float64(p.Lossy) >= domainScore {
			bad++
		}
	}
	return bad >= 2
}

// Survey is the state of the paths at one moment.
type Survey struct {
	Nodes []Node
	Paths []Path
}

// Node is a member, whether or not the leader hears it.
type Node struct {
	Name, Domain string
	Live, Works  bool
}

// Path leads to a live node, which has told of it. State is nil if nothing is amiss.
type Path struct {
	From, To int // in Nodes
	State    *pb.Path
}

func (p Path) score() float64 {
	if p.State.GetCut() {
		return cutScore
	}
	return float64(p.State.GetLossy())
}

type mean struct{ sum, count float64 }

func (m *mean) add(score float64)     { m.sum, m.count = m.sum+score, m.count+1 }
func (m mean) without(part mean) mean { return mean{m.sum - part.sum, m.count - part.count} }
func (m mean) value() float64         { return m.sum / max(1, m.count) }

// Diagnose returns the few domains and nodes that account for the bad paths, and none if the others are much the same.
func (r *Record) Diagnose(s Survey) (findings []Finding) {
	s.Paths = s.telling()
	for _, next := range []func(*Record) *Finding{s.cutDomain, s.lossyLink, s.lossyDomain, s.lossyNode} {
		for f := next(r); f != nil; f = next(r) {
			findings = append(findings, *f)
			blamed := func(n Node) bool { return f.Subject == Subject{n.Domain, true} || f.Subject == Subject{Name: n.Name} }
			s.Paths = slices.DeleteFunc(s.Paths, func(p Path) bool { return blamed(s.Nodes[p.From]) || blamed(s.Nodes[p.To]) })
		}
	}
	return findings
}

// ShowsLife reports whether a path's peer is alive. A frozen one accepts connections too, so those count only if their losses explain its absence.
func ShowsLife(p *pb.Path) bool { return !p.GetQuiet() || p.Called && p.Lossy > 0 }

// Heard returns for each node whether some other has just had its soundings.
func (s *Survey) Heard() []bool {
	heard := make([]bool, len(s.Nodes))
	for _, p := range s.Paths {
		heard[p.From] = heard[p.From] || ShowsLife(p.State)
	}
	return heard
}

// telling leaves out the paths from a process that merely stands still, and from a node of which there is no sign at all.
func (s *Survey) telling() []Path {
	heard := s.Heard()
	return slices.DeleteFunc(slices.Clone(s.Paths), func(p Path) bool {
		return p.State.GetQuiet() && !p.State.GetCut() && !p.State.GetCalled() || !s.Nodes[p.From].Live && !heard[p.From]
	})
}

// cutDomain returns the domain that has lost the most others. Of two that have only lost each other,
// nothing shows which is at fault, and to do without either mends the job. So it takes the one that is missed least.
func (s *Survey) cutDomain(r *Record) *Finding {
	if !slices.ContainsFunc(s.Paths, func(p Path) bool { return p.State.GetCut() }) {
		return nil
	}
	apart := s.domainsApart()
	if len(apart) == 0 {
		return nil
	}
	down, working := map[string]int{}, map[string]int{}
	for _, n := range s.Nodes {
		if !n.Live {
			down[n.Domain]++
		} else if n.Works {
			working[n.Domain]++
		}
	}
	worst := slices.MaxFunc(slices.Sorted(maps.Keys(apart)), func(a, b string) int {
		return cmp.Or(len(apart[a])-len(apart[b]), falseFirst(r.IsSick(Subject{a, true}), r.IsSick(Subject{b, true})), down[a]-down[b], working[b]-working[a])
	})
	var others mean
	for _, p := range s.Paths {
		switch {
		case s.Nodes[p.From].Domain == worst || s.Nodes[p.To].Domain == worst:
		case p.State.GetCut():
			others.add(cutScore)
		default: // or this domain and a lossy one would hide each other
			others.add(0)
		}
	}
	if !sickens(cutScore, cutScore, false, others) {
		return nil
	}
	return &Finding{Subject{worst, true}, pb.Ailment_CUT, slices.Sorted(slices.Values(apart[worst]))}
}

// domainsApart returns for each domain those to which most of its paths are cut.
func (s *Survey) domainsApart() map[string][]string {
	surplus := map[[2]string]int{} // of cut paths over the others
	for _, p := range s.Paths {
		a, b := s.Nodes[p.From].Domain, s.Nodes[p.To].Domain
		if pair := [2]string{min(a, b), max(a, b)}; p.State.GetCut() {
			surplus[pair]++
		} else {
			surplus[pair]--
		}
	}
	apart := map[string][]string{}
	for pair, count := range surplus {
		if a, b := pair[0], pair[1]; count > 0 && a != b {
			apart[a], apart[b] = append(apart[a], b), append(apart[b], a)
		}
	}
	return apart
}

// scores sums the paths up: all, those of each node, and those of each domain.
type scores struct {
	all     mean
	nodes   []mean
	domains []*domainScores // in the order of their first nodes
	homes   []*domainScores // by node
}

type domainScores struct {
	name  string
	paths mean
	nodes []float64 // rising
}

// usual is the score that most of the domain's nodes reach.
func (d *domainScores) usual() float64 {
	if len(d.nodes) == 0 {
		return 0
	}
	return d.nodes[(len(d.nodes)-1)/2]
}

func (s *Survey) scores() scores {
	sc, named := scores{nodes: make([]mean, len(s.Nodes))}, map[string]*domainScores{}
	for _, n := range s.Nodes {
		if named[n.Domain] == nil {
			named[n.Domain] = &domainScores{name: n.Domain}
			sc.domains = append(sc.domains, named[n.Domain])
		}
		sc.homes = append(sc.homes, named[n.Domain])
	}
	outer, reaches := make([]mean, len(s.Nodes)), map[*domainScores]bool{}
	for _, p := range s.Paths {
		for _, m := range []*mean{&sc.all, &sc.nodes[p.From], &sc.nodes[p.To], &sc.homes[p.From].paths} {
			m.add(p.score())
		}
		if sc.homes[p.To] != sc.homes[p.From] {
			sc.homes[p.To].paths.add(p.score())
			for _, end := range []int{p.From, p.To} {
				outer[end].add(p.score())
				reaches[sc.homes[end]] = true
			}
		}
	}
	for i, m := range sc.nodes {
		if reaches[sc.homes[i]] { // paths within a domain say nothing of its uplink
			m = outer[i]
		}
		if m.count > 0 {
			sc.homes[i].nodes = append(sc.homes[i].nodes, m.value())
		}
	}
	for _, d := range sc.domains {
		slices.Sort(d.nodes)
	}
	return sc
}

// sickens reports whether a score is at least least, and stands out from the other paths.
func sickens(score, least float64, already bool, others mean) bool {
	if already {
		least = lingeringScore
	} else if others.count < fewPaths {
		least = sureScore
	}
	return others.count > 0 && score >= max(least, standsOut*others.value())
}

// lossyLink is for just two domains, which have no other paths to stand out from. As with a cut,
// nothing shows which is at fault. It takes the smaller, so that most of the voters can be well.
func (s *Survey) lossyLink(r *Record) *Finding {
	sc := s.scores()
	ends := slices.DeleteFunc(slices.Clone(sc.domains), func(d *domainScores) bool { return len(d.nodes) == 0 })
	if len(ends) != 2 {
		return nil
	}
	size, working := map[*domainScores]int{}, map[*domainScores]int{}
	for i, n := range s.Nodes {
		if size[sc.homes[i]]++; n.Works {
			working[sc.homes[i]]++
		}
	}
	sick := func(d *domainScores) bool { return r.IsSick(Subject{d.name, true}) }
	slices.SortFunc(ends, func(a, b *domainScores) int {
		return cmp.Or(falseFirst(sick(b), sick(a)), size[a]-size[b], working[a]-working[b], cmp.Compare(b.name, a.name))
	})
	var inner mean
	for _, p := range s.Paths {
		if sc.homes[p.From] == sc.homes[p.To] {
			inner.add(p.score())
		}
	}
	least := float64(sureScore)
	if sick(ends[0]) {
		least = lingeringScore
	}
	if min(ends[0].usual(), ends[1].usual()) < max(least, standsOut*inner.value()) {
		return nil
	}
	return &Finding{Subject{ends[0].name, true}, pb.Ailment_LOSS, []string{ends[1].name}}
}

func (s *Survey) lossyDomain(r *Record) *Finding { return s.lossyAmong(r, 1) }

// lossyAmong looks for the nth of some lossy domains, whose paths hide each other. If none stands out, it sets the worst aside
// and looks again, as long as those would be fewer than the rest.
func (s *Survey) lossyAmong(r *Record, nth int) *Finding {
	sc := s.scores()
	if f := sc.standingOut(r); f != nil || nth == mostHidden || 2*(nth+1) >= len(sc.domains) {
		return f
	}
	worst := slices.MaxFunc(sc.domains, func(a, b *domainScores) int { return cmp.Compare(a.paths.value(), b.paths.value()) })
	if worst.paths.value() < domainScore {
		return nil
	}
	touches := func(p Path) bool { return sc.homes[p.From] == worst || sc.homes[p.To] == worst }
	rest := Survey{s.Nodes, slices.DeleteFunc(slices.Clone(s.Paths), touches)}
	return rest.lossyAmong(r, nth+1)
}

func (sc scores) standingOut(r *Record) (worst *Finding) {
	most := 0.0
	for _, d := range sc.domains {
		subject := Subject{d.name, true}
		if d.paths.value() > most && sickens(d.usual(), domainScore, r.IsSick(subject), sc.all.without(d.paths)) {
			worst, most = &Finding{Subject: subject, Cause: pb.Ailment_LOSS}, d.paths.value()
		}
	}
	return worst
}

func (s *Survey) lossyNode(r *Record) (worst *Finding) {
	sc, most := s.scores(), 0.0
	for i, m := range sc.nodes {
		subject := Subject{Name: s.Nodes[i].Name}
		if score := m.value(); score > most && score >= standsOut*sc.homes[i].usual() && sickens(score, nodeScore, r.IsSick(subject), sc.all.without(m)) {
			worst, most = &Finding{Subject: subject, Cause: pb.Ailment_LOSS}, score
		}
	}
	return worst
}

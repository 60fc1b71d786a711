package triage

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/format/pb"
)

// judgeCrawls blames a domain whose copies crawl only if other domains' copies show that its partners' links are good.
// Otherwise either end may be thin, so it doubts the partners. They then get no copies, and the next save tells.
func (tr *Triage) judgeCrawls(working []*fleet.Node) {
	unproven := tr.unprovenPartners(working)
	crawling := largely(working, tr.attempts.Crawls)
	guilty := largely(working, func(n *fleet.Node) bool { return tr.attempts.Crawls(n) && len(unproven(n)) == 0 })
	if half := fleet.CountDomains(working) / 2; len(guilty) > half || len(crawling) > max(2, half) {
		return
	}
	for _, domain := range guilty {
		tr.record.Note(fitness.Finding{Subject: domain, Cause: pb.Ailment_LATE}, tr.term.Now())
	}
	for _, n := range working {
		if len(guilty) > 0 || !slices.Contains(crawling, domainOf(n)) || tr.fleet.Sick(n) {
			continue
		}
		for _, p := range unproven(n) {
			if !n.Afflicted() && !p.Afflicted() { // or else the soundings will soon tell
				tr.record.Doubt(fitness.Finding{Subject: domainOf(p), Cause: pb.Ailment_LATE}, tr.term.Now())
			}
		}
	}
}

// largely adds to mostly the domains in which those nodes have most of the bytes. A thin link may be enough for the small shards.
func largely(nodes []*fleet.Node, test func(*fleet.Node) bool) []fitness.Subject {
	domains := mostly(nodes, test)
	return append(domains, slices.DeleteFunc(mostlyBy((*fleet.Node).StateBytes, nodes, test), func(d fitness.Subject) bool { return slices.Contains(domains, d) })...)
}

// unprovenPartners returns what lists those of a node's partners for whose domain no other speaks. A working node
// that keeps up speaks for its own domain and its partners', and one that lags speaks against them.
func (tr *Triage) unprovenPartners(working []*fleet.Node) func(*fleet.Node) []*fleet.Node {
	all, from := map[string]int{}, map[[2]string]int{}
	for _, n := range working {
		word := 1
		if tr.attempts.Lags(n) {
			word = -1
		}
		for _, end := range append(tr.roles.FirstPartners(n), n) {
			all[end.Domain()] += word
			from[[2]string{n.Domain(), end.Domain()}] += word
		}
	}
	return func(n *fleet.Node) []*fleet.Node {
		return slices.DeleteFunc(tr.roles.FirstPartners(n), func(p *fleet.Node) bool {
			return all[p.Domain()] > from[[2]string{n.Domain(), p.Domain()}] && !tr.fleet.Sick(p) && !p.Afflicted()
		})
	}
}

func domainOf(n *fleet.Node) fitness.Subject { return fitness.Subject{Name: n.Domain(), Domain: true} }

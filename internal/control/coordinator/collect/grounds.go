package collect

import (
	"halyard.example/kedge/internal/format/pb"
)

// Grounds sums up what Dispensable goes by, apart from a node's own affairs. While they are deeply equal, its answers stand.
type Grounds struct {
	local   map[uint64]bool // of saved checkpoints; nil while nothing is dropped
	bundles int             // of those
	secure  map[call]bool
	lasting map[call]bool
	thinned call

	behind, inDoubt, toldAll, mayBePins, anyRun, runConfirmed bool

	released                                                                      uint64
	missingPins, strayRuns, vanishedRuns, damaged, collected, lacking, callsNoted int
}

// Review comes before a round of orders.
func (co *Collector) Review() Grounds {
	if co.cat.Active {
		co.reviewCalls()
	}
	g := Grounds{
		local: co.copies.LocalSet(), secure: co.secure, lasting: co.lasting, thinned: co.thinned,
		behind: co.fleet.Behind(), inDoubt: co.inDoubt, mayBePins: co.mayBePins, anyRun: co.cat.Run != nil, runConfirmed: co.confirmer.RunConfirmed(), released: co.cat.Released,
		missingPins: len(co.missingPins), vanishedRuns: co.runs.Vanished(), damaged: co.copies.CountDamaged(), collected: len(co.collected), lacking: co.copies.CountLacking(),
		callsNoted: co.callsNoted, toldAll: co.toldAll,
	}
	g.strayRuns = co.straysGone
	for _, due := range co.strays {
		if co.term.Now().After(due) {
			g.strayRuns++
		}
	}
	if g.local != nil {
		for _, k := range co.cat.Checkpoints {
			if delete(g.local, k.Record.Id); k.Saved() {
				g.local[k.Record.Id], g.bundles = co.copies.IsLocal(k.Record.Id), g.bundles+len(k.Record.Bundles)
			}
		}
	}
	return g
}

// reviewCalls touches the copies of each checkpoint whose standing has changed.
func (co *Collector) reviewCalls() {
	secure, lasting, thinned := co.secureCalls(), map[call]bool{}, co.thinnedCall()
	for _, k := range co.cat.Policy().Lasting(co.kept) {
		lasting[callOf(k)] = true
	}
	for _, k := range co.cat.Checkpoints {
		if c := callOf(k); secure[c] != co.secure[c] || lasting[c] != co.lasting[c] || (c == thinned) != (c == co.thinned) {
			co.copies.TouchCopies(k.Record)
		}
	}
	co.secure, co.lasting, co.thinned = secure, lasting, thinned
	co.copies.SetCare(co.gate.care())
}

// Lasts reports whether a copy is of one of catalog.Lasting's checkpoints, as of the last Review.
func (co *Collector) Lasts(h *pb.Holding) bool {
	return co.lasting[call{h.Run, h.Seq}]
}

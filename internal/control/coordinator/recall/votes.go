package recall

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// A rank may begin its set-up only after another has ended its own, and then no vote can be complete. So one that stands
// still ends in "compute". No other leader may say "recalled" of it:
//
//   - An earlier one cannot have, if this one has seen a rank vote.
//   - A later one cannot, since a node that hears the verdict reports its ranks as lacking from then on.

// leastPatience is how long a vote may stand still. It may also do so for a quarter of what the set-up took, up to mostPatience.
const (
	leastPatience = 10 * time.Second
	mostPatience  = 2 * time.Minute
)

// ballot is what this leader has seen of one vote.
type ballot struct {
	moved    time.Time // when it last saw a rank vote, or one wait for its memo since; zero until then
	verdict  *pb.MemoVerdict
	fetching bool
}

func (re *Recaller) ballotOf(of pb.MemoKey) *ballot {
	if re.ballots[of] == nil {
		re.ballots[of] = &ballot{}
	}
	return re.ballots[of]
}

// noteVotes takes in a node's new votes. Those of its first report may be from before this leader's time.
func (re *Recaller) noteVotes(old, report *pb.MemoReport, heard bool) {
	for _, vote := range report.GetVotes() {
		counted := func(v *pb.MemoVote) bool { return v.Of.Key() == vote.Of.Key() && v.Verified >= vote.Verified }
		if heard && !slices.ContainsFunc(old.GetVotes(), counted) {
			re.ballotOf(vote.Of.Key()).moved = re.term.Now()
		}
	}
}

// timeSetUp notes how long the ranks took to compute their first set-up.
func (re *Recaller) timeSetUp() {
	isNew := func(set *wholeSet) bool { return set.key.Launch == re.launch && set.key.Ordinal == 0 }
	if re.timed < re.launch && slices.ContainsFunc(re.sets, isNew) {
		re.took, re.timed = re.term.Since(re.launched), re.launch
	}
}

func (re *Recaller) closeStillVotes() {
	for of, b := range re.ballots {
		switch {
		case b.verdict != nil || b.moved.IsZero():
		case b.fetching:
			b.moved = re.term.Now()
		case re.term.Since(b.moved) >= min(max(leastPatience, re.took/4), mostPatience):
			b.verdict, re.voted = &pb.MemoVerdict{Of: of.Set()}, true
		}
	}
}

// verdicts counts the votes, even of nodes that have since gone down. A node lists only those since its latest launch began.
func (re *Recaller) verdicts() (verdicts []*pb.MemoVerdict) {
	totals, fetching := map[pb.MemoKey]*pb.MemoVote{}, map[uint64]bool{}
	for _, n := range re.fleet.All() {
		report := notesOf(n).report
		if len(report.GetWanted()) > 0 {
			fetching[report.Launch] = true
		}
		for _, vote := range report.GetVotes() {
			of := vote.Of.Key()
			if totals[of] == nil {
				totals[of] = &pb.MemoVote{Set: vote.Set}
			}
			total := totals[of]
			total.Verified += vote.Verified
			total.Lacking = total.Lacking || vote.Lacking || vote.Set.Key() != total.Set.Key()
		}
	}
	maps.DeleteFunc(re.ballots, func(of pb.MemoKey, _ *ballot) bool { return totals[of] == nil && of.Launch < re.launch })
	for _, of := range slices.SortedFunc(maps.Keys(totals), pb.MemoKey.Compare) {
		total, b := totals[of], re.ballotOf(of)
		if b.fetching = fetching[of.Launch]; b.verdict == nil && (total.Lacking || total.Verified >= of.Size) {
			b.verdict = &pb.MemoVerdict{Of: of.Set(), Recalled: !total.Lacking}
		}
		if b.verdict != nil {
			verdicts = append(verdicts, b.verdict)
		}
	}
	return verdicts
}

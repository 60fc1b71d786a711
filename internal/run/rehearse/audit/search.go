package audit

import (
	"cmp"
	"slices"
	"sort"
)

// Standing is what the trials have shown of a suspect. The likeliest comes first.
type Standing int

const (
	// Needed: a trial came out right with it, and the same trial without it did not.
	Needed Standing = iota
	// Open: it still differed at the next checkpoint, or no trial could tell.
	Open
	// Varies: it differs even in a run that comes out right and has it put back, as a timer does.
	Varies
	// Overwritten: by the next checkpoint, the job had made it right by itself.
	Overwritten
)

func (s Standing) String() string {
	return [...]string{"needed", "possible", "varies", "overwritten"}[s]
}

// Findings are what the trials have shown.
type Findings struct {
	Suspects []Suspect // the likeliest first
	// With only the needed ones put back: whether the job comes to its next checkpoint, and what is wrong there.
	Arrives bool
	Wrong   []Result
}

// Trial resumes the job, puts some suspects back, and runs it to its next checkpoint.
type Trial func(putBack []Suspect) (Outcome, error)

// search remembers the first error of its trials, and runs no more after it.
type search struct {
	first Outcome
	trial Trial
	err   error
}

func (s *search) try(putBack []Suspect) (o Outcome) {
	if s.err == nil {
		o, s.err = s.trial(putBack)
	}
	o.Arrived = o.Arrived && s.err == nil
	return o
}

// wrong returns the results of the first run that another does not have.
func (s *search) wrong(o Outcome) (all []Result) {
	for result, sum := range s.first.Results {
		if theirs, ok := o.Results[result]; !o.Arrived || !ok || theirs != sum {
			all = append(all, result)
		}
	}
	return all
}

// faults counts those, and a failure to arrive.
func (s *search) faults(o Outcome) int {
	if !o.Arrived {
		return len(s.first.Results) + 1
	}
	return len(s.wrong(o))
}

// asGood reports whether o has every result right that best has, which has arrived.
func (s *search) asGood(o, best Outcome) bool {
	return o.Arrived && !slices.ContainsFunc(s.wrong(o), func(r Result) bool { return best.Results[r] == s.first.Results[r] })
}

// Search orders the suspects of plain, a trial with none put back. After an error, it still returns what it has learnt.
func Search(first, plain Outcome, trial Trial) (Findings, error) {
	s := &search{first: first, trial: trial}
	suspects := slices.Clone(plain.Suspects)
	slices.SortStableFunc(suspects, func(a, b Suspect) int { return cmp.Compare(b.Bytes, a.Bytes) })
	pool, best := s.bestPool(suspects, plain)
	needed, least := s.narrow(pool, best, plain)

	isNeeded, pooled := ids(needed), ids(pool)
	rightState := best.Arrived && !slices.ContainsFunc(s.wrong(best), func(r Result) bool { return !r.File })
	for i := range suspects {
		switch id := suspects[i].ID; {
		case isNeeded[id]:
			suspects[i].Standing = Needed
		case least.Arrived && least.Variables[id] == first.Variables[id]:
			suspects[i].Standing = Overwritten
		case rightState && pooled[id] && !suspects[i].Resized && best.Variables[id] != first.Variables[id]:
			suspects[i].Standing = Varies
		default:
			suspects[i].Standing = Open
		}
	}
	// No trial can clear an array that cannot be put back.
	untried := map[bool]int{true: -1}
	slices.SortStableFunc(suspects, func(a, b Suspect) int {
		return cmp.Or(cmp.Compare(a.Standing, b.Standing), cmp.Compare(untried[a.Resized], untried[b.Resized]))
	})
	return Findings{suspects, least.Arrived, s.wrong(least)}, s.err
}

func ids(suspects []Suspect) map[string]bool {
	all := map[string]bool{}
	for _, s := range suspects {
		all[s.ID] = true
	}
	return all
}

// bestPool finds the set that does most good when it is put back. All of them may do harm, since a flag may say that a
// table is allocated, and a number may name a file that the resumed run has not opened.
func (s *search) bestPool(suspects []Suspect, plain Outcome) (pool []Suspect, best Outcome) {
	best, tried := plain, 0
	for _, risky := range []func(Suspect) bool{
		func(Suspect) bool { return false },
		func(v Suspect) bool { return v.Flag },
		func(v Suspect) bool { return v.Bytes <= word },
	} {
		some := slices.DeleteFunc(slices.Clone(suspects), risky)
		if len(some) == tried || len(some) == 0 {
			continue
		}
		tried = len(some)
		if o := s.try(some); s.faults(o) < s.faults(best) || s.faults(o) == 0 {
			if pool, best = some, o; s.faults(o) == 0 {
				break
			}
		}
	}
	return pool, best
}

// narrow finds the members of pool that do its good, each by bisection, and the outcome with only those.
func (s *search) narrow(pool []Suspect, best, plain Outcome) (needed []Suspect, least Outcome) {
	for least = plain; len(pool) > 0 && !s.asGood(least, best); {
		suffices := func(last int) bool { return s.asGood(s.try(slices.Concat(needed, pool[:last+1])), best) }
		// Where several are missing, the next is often close to the last, so look back from there in growing strides.
		low, high := 0, len(pool)-1
		for stride := 1; len(needed) > 0 && low == 0 && stride <= high; stride *= 2 {
			if suffices(high - stride) {
				high -= stride
			} else {
				low = high - stride + 1
			}
		}
		last := low + sort.Search(high-low, func(i int) bool { return suffices(low + i) })
		if s.err != nil {
			break
		}
		needed, pool = append(needed, pool[last]), pool[:last]
		if o := s.try(needed); s.err == nil {
			least = o
		}
	}
	return needed, least
}

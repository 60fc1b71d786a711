package watched

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"halyard.example/kedge/internal/adapt/formats"
	"halyard.example/kedge/internal/base/errcode"
)

// A program may give a set up half written, and go on. So a finished set must also be like one that is known to be whole, or pass --check.
// One of the two is always there: a job with neither a checkpoint nor a starting set is refused unless it has a --check.

// shape has the files of each part of a set, smallest first.
type shape map[part][]slice

// shapeOf takes the files or slices that each node has.
func (s *Session) shapeOf(key string, files [][]slice) shape {
	all := shape{}
	for node, own := range files {
		for _, f := range own {
			f.node = s.carer(node, f.Path)
			for _, n := range s.names(f.Path) {
				if p := n.part(f.node); n.whole && !n.marker && (n.key == key || s.naming == byRename) && f.Offset == 0 {
					all[p] = append(all[p], f)
				}
			}
		}
	}
	for _, own := range all {
		slices.SortStableFunc(own, func(a, b slice) int { return cmp.Compare(a.Bytes, b.Bytes) })
	}
	return all
}

// bytes counts a file once, even if several patterns name it.
func (sh shape) bytes() (total int64) {
	sizes := map[located]int64{}
	for _, files := range sh {
		for _, f := range files {
			sizes[located{f.node, f.Path}] = f.Bytes
		}
	}
	for _, bytes := range sizes {
		total += bytes
	}
	return total
}

func (sh shape) files() (count int) {
	for _, files := range sh {
		count += len(files)
	}
	return count
}

func (sh shape) variables() (all formats.Variables) {
	for _, f := range slices.Concat(slices.Collect(maps.Values(sh))...) {
		all.Defined, all.Filled = all.Defined+max(f.Defined, f.Filled), all.Filled+f.Filled // 0.7.0 stored only the second
	}
	return all
}

func (sh shape) parts() []part {
	return slices.SortedFunc(maps.Keys(sh), func(a, b part) int {
		return cmp.Or(a.Pattern-b.Pattern, cmp.Compare(a.Rank, b.Rank), a.Node-b.Node)
	})
}

// differences says how a set has less than another, and how it has more. Sizes count only if no check answers for them.
func (s *Session) differences(own, like shape) (less, more string) {
	note := func(sign int64, text string) {
		if sign < 0 {
			less = cmp.Or(less, text)
		} else {
			more = cmp.Or(more, text)
		}
	}
	for _, p := range slices.Concat(own.parts(), like.parts()) {
		if has, had := len(own[p]), len(like[p]); has != had {
			note(int64(has-had), fmt.Sprintf("it has %d of %s, and not %d", has, s.title(p), had))
			continue
		}
		for i, f := range own[p] {
			if had := like[p][i].Bytes; f.Bytes != had && !s.readsFiles() {
				note(f.Bytes-had, fmt.Sprintf("%s has %d bytes, and not %d", f.Path, f.Bytes, had))
			}
		}
	}
	return less, more
}

func (s *Session) title(p part) string {
	text := strings.ReplaceAll(s.restart[p.Pattern].text, rankField, p.Rank)
	if p.Rank == "" && !slices.Contains(s.shared, s.restart[p.Pattern].dir) {
		text += " on " + s.Nodes[p.Node].Name
	}
	return text
}

// judge says what keeps a finished set from counting as whole.
func (s *Session) judge(ctx context.Context, c set, files [][]slice) (objection, error) {
	if s.naming == byRename {
		return s.judgeVersion(ctx, c, files)
	} else if s.Done != "" && !c.isLast && !s.isMarked(c) {
		// A program may fill one set while it begins the next, and a rank's death closes its files too.
		return objection{why: "it has no " + s.Done + " yet, or not from every rank or node; if the program does not write and keep those, leave --done out"}, nil
	}
	if !c.copied {
		return objection{why: "the job has only linked it in", kind: harmless}, nil
	} else if c.proof == passed {
		return objection{why: "no later set has as many files, so some rank may still be writing it; if each rank has its own, put {rank} in the pattern"}, nil
	}
	for i, p := range s.restart[:s.watches] {
		if ranks := c.partsOf(i); p.hasRank() && ranks < s.world.Size && s.whole == nil && !c.isLast {
			return objection{why: fmt.Sprintf("it has %s from %d of the program's %d ranks; if only some write, put * for {rank}", p.text, ranks, s.world.Size)}, nil
		}
	}
	own := s.shapeOf(c.key, files)
	// The listing that proved the set finished may have missed some of its files.
	for _, p := range slices.AppendSeq(own.parts(), maps.Keys(c.files)) {
		if p.Pattern < s.watches && len(own[p]) != c.files[p] {
			return changedMeanwhile, nil
		}
	}
	if s.whole == nil && c.outnumbered {
		return objection{why: "a later set has more files", kind: gone}, nil
	}
	like, whose := s.whole, "the last whole set"
	if like == nil && s.readsFiles() {
		s.ledger.entries[c.key].shape = own
		like, whose = s.ledger.largestBefore(c.key), "an earlier set"
	}
	if less, _ := s.differences(own, like); less == "" {
		if against := (values{s}).judgeVariables(own, like); against.why != "" {
			return against, nil
		}
	}
	if s.readsFiles() {
		return s.judgeByCheck(ctx, own, like, whose)
	}
	return s.judgeBySizes(ctx, c.label, own)
}

// judgeBySizes compares a set with the size that --check gives, and with the last whole set unless that has another.
func (s *Session) judgeBySizes(ctx context.Context, label string, own shape) (objection, error) {
	has, due := own.bytes(), cmp.Or(s.size(), s.whole.bytes())
	var why string
	oversized := has > due
	if less, more := s.differences(own, s.whole); s.whole != nil && s.whole.bytes() == due && less+more != "" {
		why, oversized = cmp.Or(more, less)+" as in the last whole set", more != ""
	} else if has != due {
		why = fmt.Sprintf("it has %d bytes in all, and not %d as --check says; if it is whole, give --check %[1]d", has, due)
	} else {
		return objection{}, nil
	}
	reports, err := s.askAll(ctx, check) // only for its name
	checker := "COMMAND"
	for _, r := range reports {
		if has != due {
			checker = cmp.Or(r.Checker, checker)
		}
	}
	why += "; if whole sets differ so, give --check " + checker
	if err == nil && oversized {
		// Either the sizes vary, or what was taken for whole is not.
		err = errcode.New(errcode.Unsafe, "the job would run unprotected, since %s", notSaved(label, why))
	}
	return objection{why: why, kind: short}, err
}

// judgeByCheck has the watchers check the files that they last inspected.
// A built-in check cannot notice a missing file, and no check runs for a rank or node that has none.
func (s *Session) judgeByCheck(ctx context.Context, own, like shape, whose string) (objection, error) {
	needed := maps.Clone(like)
	if s.hasCommand() {
		maps.DeleteFunc(needed, func(p part, _ []slice) bool { return own[p] != nil })
	}
	if less, _ := s.differences(own, needed); less != "" {
		return objection{why: less + " as in " + whose + "; if whole sets differ so, give a command as --check, or use a new store", kind: short}, nil
	}
	reports, err := s.askAll(ctx, check)
	return s.objections(reports), err
}

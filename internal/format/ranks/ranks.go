// Package ranks works with sets of ranks held as strided spans, which take a
// few numbers for block and for round-robin placement alike.
package ranks

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

// Max is the largest number of ranks in a job.
const Max = 1 << 24

// Spans returns the spans that hold exactly the given distinct ranks.
func Spans(ranks []uint32) []*pb.Span {
	var spans []*pb.Span
	var last *pb.Span
	for _, r := range slices.Sorted(slices.Values(ranks)) {
		switch {
		case last != nil && last.Count == 1:
			last.Stride, last.Count = r-last.First, 2
		case last != nil && r == last.First+last.Count*last.Stride:
			last.Count++
		default:
			last = &pb.Span{First: r, Count: 1, Stride: 1}
			spans = append(spans, last)
		}
	}
	return spans
}

// All yields every rank in spans.
func All(spans []*pb.Span) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, s := range spans {
			for i := range min(s.Count, Max) {
				if !yield(s.First + i*s.Stride) {
					return
				}
			}
		}
	}
}

// Count returns the number of ranks in spans.
func Count(spans []*pb.Span) int {
	n := 0
	for _, s := range spans {
		n += int(s.Count)
	}
	return n
}

// Contains reports whether rank is in spans.
func Contains(spans []*pb.Span, rank uint32) bool {
	return slices.ContainsFunc(spans, func(s *pb.Span) bool {
		stride := max(s.Stride, 1)
		return rank >= s.First && (rank-s.First)%stride == 0 && (rank-s.First)/stride < s.Count
	})
}

// Owners maps each of size ranks to the position of its bundle. It fails
// unless the bundles hold every rank exactly once.
func Owners(bundles []*pb.Bundle, size uint32) ([]int32, error) {
	if size > Max {
		return nil, fmt.Errorf("%d ranks are over the limit of %d", size, Max)
	}
	owners := slices.Repeat([]int32{-1}, int(size))
	for i, b := range bundles {
		for r := range All(b.Ranks) {
			if r >= size {
				return nil, fmt.Errorf("rank %d is outside a job of %d ranks", r, size)
			}
			if owners[r] >= 0 {
				return nil, fmt.Errorf("two processes both claim to be rank %d", r)
			}
			owners[r] = int32(i)
		}
	}
	if r := slices.Index(owners, -1); r >= 0 {
		return nil, fmt.Errorf("rank %d is missing", r)
	}
	return owners, nil
}

// String formats spans as in "0-7,16-64/16".
func String(spans []*pb.Span) string {
	parts := make([]string, len(spans))
	for i, s := range spans {
		parts[i] = fmt.Sprint(s.First)
		if s.Count > 1 {
			parts[i] += fmt.Sprint("-", s.First+(s.Count-1)*s.Stride)
		}
		if s.Count > 1 && s.Stride > 1 {
			parts[i] += fmt.Sprint("/", s.Stride)
		}
	}
	return strings.Join(parts, ",")
}

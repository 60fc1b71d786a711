package blame

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Hang finds the nodes that stand out in the exams of a hung job. Those that have not answered have none.
func Hang(slots []string, exams map[string]*pb.Exam) Failure {
	those := func(test func(*pb.Exam) bool) []string {
		return slices.DeleteFunc(slices.Clone(slots), func(node string) bool { return exams[node] == nil || !test(exams[node]) })
	}
	f := Failure{Fault: pb.Blame_HANG, Doubtful: true}
	if len(exams) < len(slots) {
		return f
	}
	// A sign that many nodes have points at what they share.
	for _, sign := range []func(*pb.Exam) bool{(*pb.Exam).GetFilesStalled, func(e *pb.Exam) bool { return e.Stuck > 0 }} {
		if nodes := those(sign); len(nodes) > few(len(slots)) {
			f.General = true
			return f
		} else if len(nodes) > 0 {
			// No file server stops a rank, or withholds the whole file system from one node.
			f.Suspects, f.Doubtful = nodes, exams[nodes[0]].Stopped == 0 && !exams[nodes[0]].FilesStalled
			return f
		}
	}
	// Ranks that wait for another all do the same, which is mostly to spin.
	for _, sign := range []func(*pb.Exam) bool{
		func(e *pb.Exam) bool { return e.Ranks == 0 },
		func(e *pb.Exam) bool { return e.Idle > 0 },
		func(e *pb.Exam) bool { return e.Idle < e.Ranks },
	} {
		if nodes := those(sign); len(nodes) > 0 && len(nodes) <= few(len(slots)) {
			f.Suspects = nodes
			return f
		}
	}
	return f
}

// Stall is Hang for a job that may only be computing, so it goes by stuck ranks and stalled files alone. It is nil if none stand out.
func Stall(slots []string, exams map[string]*pb.Exam) *Failure {
	f := Hang(slots, exams)
	if len(f.Suspects) == 0 || exams[f.Suspects[0]].Stuck == 0 && !exams[f.Suspects[0]].FilesStalled {
		return nil
	}
	return &f
}

// slowSign is how much longer than the median a node must take. Processors of one kind differ by about a tenth.
const slowSign = 1.3

// crowded is the stretch from which most nodes are short of cores. Which of them is shortest is then a matter of chance.
const crowded = 1.2

// laggards returns the nodes that would take far longer than most over the same work, and by what factor.
func laggards(exams map[string]*pb.Exam) map[string]float64 {
	exams = maps.Clone(exams)
	maps.DeleteFunc(exams, func(_ string, e *pb.Exam) bool { return e.Ranks == 0 })
	if len(exams) == 0 {
		return nil
	}
	factors := map[string]float64{}
	weigh := func(sign func(*pb.Exam) float64, mostUsual float64) {
		var all []float64
		for _, e := range exams {
			all = append(all, sign(e))
		}
		if usual := median(all); usual > 0 && usual < mostUsual {
			for node, e := range exams {
				factors[node] = cmp.Or(factors[node], 1) * max(1, sign(e)/usual)
			}
		}
	}
	weigh(func(e *pb.Exam) float64 { return float64(e.SumNs) }, math.Inf(1))
	weigh(func(e *pb.Exam) float64 { return stretch(e.Denied) }, crowded)
	weigh(func(e *pb.Exam) float64 { return stretch(e.Paused) }, crowded)
	maps.DeleteFunc(factors, func(_ string, factor float64) bool { return factor < slowSign })
	return factors
}

// stretch is how much longer a rank takes for losing a share of its time.
func stretch(lost float32) float64 { return 1 / max(0.1, 1-float64(lost)) }

// median takes the lower of two.
func median(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

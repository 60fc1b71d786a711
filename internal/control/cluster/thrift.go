package cluster

import (
	"runtime/debug"
	"runtime/metrics"
)

const (
	// heapBudget leaves room under promise 7's 384 MiB for the program, the stacks and the runtime's own tables.
	heapBudget = 256 << 20
	// The garbage that may gather, in percent of what is in use. With less, a leader would do little but collect it.
	leastGarbage, usualGarbage = 20, 100
)

// thrift has a large leader collect its garbage before the heap outgrows its budget. Go would wait until it has doubled.
type thrift struct{ cut int } // from usualGarbage

func (t *thrift) adjust() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	t.allow(garbageBeside(int(samples[0].Value.Uint64()), int(samples[1].Value.Uint64())))
}

func garbageBeside(heap, stacks int) (percent int) {
	return min(usualGarbage, max(leastGarbage, 100*(heapBudget-heap)/(heap+stacks+1)))
}

func (t *thrift) allow(percent int) {
	if cut := usualGarbage - percent; cut != t.cut {
		t.cut = cut
		debug.SetGCPercent(percent)
	}
}

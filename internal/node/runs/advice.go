package runs

// advice counts the checkpoints that a run saves although it has been advised to stop.
// Only the node knows which calls came before its ranks could see that.
type advice struct {
	given bool
	after uint64 // the last call before it was
	saves uint32
}

// give is called once the ranks have the advice.
func (a *advice) give(ranks map[uint32]*rank) {
	if a.given {
		return
	}
	a.given = true
	for _, k := range ranks {
		a.after = max(a.after, k.calls)
	}
}

func (a *advice) noteSaved(seq uint64) {
	if a.given && seq > a.after {
		a.saves++
	}
}

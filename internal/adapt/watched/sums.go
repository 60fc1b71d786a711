package watched

import (
	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

// A mark's running sum lets a restore check more than the two ends of an output.

// summedPerSet bounds what a node reads for its recounts at each set, which waits for that and for the sum of all new bytes.
const summedPerSet = 1 << 30

// recount sums an output anew from its start, since a sum that is only carried on would not show a change in the middle.
// That of a large file takes several sets.
type recount struct {
	sum      mark
	differed bool // when it last came to its end
}

func errRewritten(path string) error {
	return errcode.New(errcode.Invalid, "the program has emptied or rewritten earlier bytes of %s, so a restore could not cut it back; have it append, or leave it out of --output", path)
}

// carry returns the running sum of old as the file now has it. It refuses a file that is changed for each
// set, since that would also have been changed after the last.
func (r *recount) carry(path string, old mark, allowance *int64) (summed int64, chain uint64, err error) {
	r.sum.Bytes = old.Summed
	if r.sum = r.sum.further(path, allowance); r.sum.Summed < old.Summed {
		return old.Summed, old.Chain, nil
	}
	chain = r.sum.Chain
	if r.differed && chain != old.Chain {
		return 0, 0, errRewritten(path)
	}
	*r = recount{differed: chain != old.Chain}
	return old.Summed, chain, nil
}

// further adds more of the marked bytes to the running sum, and takes them from the allowance.
func (m mark) further(path string, allowance *int64) mark {
	if m.Bytes-m.Summed < client.SummedBlock || *allowance < client.SummedBlock {
		return m
	}
	f, _, err := open(path)
	if err != nil {
		return m
	}
	defer f.Close()
	longer := mark(client.OutputMark(m).SumFurther(f, *allowance))
	*allowance -= longer.Summed - m.Summed
	return longer
}

package commands

import (
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// markWithin keeps a store that fails from holding up the command that follows a mark. That may be a halt, or may free the store.
const markWithin = 3 * time.Second

// mark answers once the store log has one more entry.
func (d *Desk) mark() poll {
	d.term.Log(catalog.Mark())
	return d.onceStoredOr(failure(errcode.New(errcode.Unreachable, "the store log cannot be written now")))
}

// onceStoredOr answers when the store log has everything so far, or otherwise if that takes too long.
func (d *Desk) onceStoredOr(otherwise *pb.Answer) poll {
	asked, stored := d.term.Now(), d.onceStored(0)
	return func() *pb.Answer {
		if answer := stored(); answer != nil || d.term.StoreError() == "" && d.term.Since(asked) < markWithin {
			return answer
		}
		return otherwise
	}
}

package transfer

import (
	"encoding/binary"
	"errors"

	"halyard.example/kedge/internal/format/bundle"
)

// Offer is what a receiver is told of a bundle before any chunk. A peer with a disk is offered one that is still being made, and is told only its ID and Hedge.
type Offer struct {
	Bundle        uint64
	Run           bundle.Hash // see RunOf
	Seq           uint64
	Packed, State int64 // the bytes of its chunks, as they are sent and when unpacked
	Hedge         bool  // another peer is taking it too, slowly, or may yet have room for it
}

// ErrNoSlack refuses a hedge that would fit now, but in room that the node's own share is going to need.
var ErrNoSlack = errors.New("no room to spare")

// RunOf stands for a run's ID in an offer.
func RunOf(id string) bundle.Hash { return bundle.Sum([]byte(id)) }

func (c *conn) offer(f frame) (o Offer, err error) {
	if int(f.Length) != binary.Size(o) {
		return o, errMalformed
	}
	if err = binary.Read(c.records, binary.LittleEndian, &o); err == nil && (o.Packed < 0 || o.Packed > o.State || o.State > maxShardBytes) {
		err = errMalformed
	}
	return o, err
}

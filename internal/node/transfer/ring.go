package transfer

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// A ring holds a whole chunk, what that may leave unused at its end, and echoBytes.
	ringBytes = 3 * bundle.ChunkBytes
	// echoBytes are sent between two requests for an echo.
	echoBytes = 3 * bundle.ChunkBytes / 4
	// A client has rings for the streams of one free core. More cores fill a link without them.
	maxRings = sizing.Rings / ringBytes
	// ringAfter is what a stream sends before it takes a ring, whose pages cost as much as copying that.
	ringAfter     = 32 << 20
	ringPipeBytes = 1 << 20
)

// ring sends encrypted chunks with no copy: it lends the kernel the pages into which it has encrypted them. Within one
// machine the peer reads those very pages, even after TCP has acknowledged them. So a place is used again only once the peer has
// echoed a later chunk's position. The pages never hold anything else, since a broken connection may still have them.
type ring struct {
	conn  *conn
	pipe  *lender
	pages []byte
	unmap func()

	end, asked, echoed uint64 // positions, which only grow
}

// rings counts those that a client has.
type rings struct{ taken atomic.Int32 }

// take returns nil if the stream must do without.
func (rs *rings) take(c *conn) *ring {
	if rs.taken.Add(1) <= maxRings {
		if pages, unmap, err := tier.Scratch(ringBytes); err == nil {
			if pipe, err := newLender(c.socket, ringPipeBytes); err == nil {
				return &ring{conn: c, pipe: pipe, pages: pages, unmap: unmap}
			}
			unmap()
		}
	}
	rs.taken.Add(-1)
	return nil
}

func (rs *rings) give(r *ring) {
	if r != nil {
		r.pipe.close()
		r.unmap()
		rs.taken.Add(-1)
	}
}

func (r *ring) send(f frame, chunk []byte) error {
	records := r.conn.records
	bytes := uint64(records.SealedBytes(frameBytes) + records.SealedBytes(len(chunk)))
	if left := ringBytes - r.end%ringBytes; left < bytes {
		r.end += left
	}
	place := r.pages[r.end%ringBytes:][:0:bytes]
	if r.end += bytes; r.end-r.asked >= echoBytes {
		f.ID, r.asked = r.end, r.end
	}
	if err := r.awaitRoom(); err != nil {
		return err
	}
	sealed, err := records.Seal(place, r.conn.encode(f, int64(len(chunk))), chunk)
	if err == nil {
		_, err = r.pipe.Write(sealed)
	}
	return err
}

// awaitRoom has the patience of a write.
func (r *ring) awaitRoom() error {
	for socket := r.conn.socket; r.end-r.echoed > ringBytes; {
		socket.moved = time.Now()
		f, err := r.conn.receive()
		for errors.Is(err, os.ErrDeadlineExceeded) && !socket.stalled() {
			f, err = r.conn.receive()
		}
		if err != nil {
			return err
		} else if f.Kind != replyBeat || f.Length > 0 || f.ID > r.asked {
			return errMalformed
		}
		r.echoed = f.ID
	}
	return nil
}

package pathprobe

import (
	"math/bits"
	"net/netip"
)

// handshakes sound a path on which no datagram has ever come, as behind a firewall. The peer's kernel answers
// them, so a process that stands still shows no loss here either. They are few, since each wakes the peer.
type handshakes struct {
	calls   [3]call
	losses  uint8 // a bit for each recent beat
	answers uint8 // likewise, if any call was answered
	owed    bool  // all of the last beat's were lost
}

// step judges the last beat's calls, and makes the next. As with datagrams, a cut counts as one loss, when it is over.
func (h *handshakes) step(to netip.AddrPort) {
	lost, answered := false, false
	for i := range h.calls {
		c := &h.calls[i]
		if c.open {
			c.judge()
			c.hangUp()
			lost, answered = lost || c.unanswered > 0 || c.repeated, answered || c.unanswered == 0 && !c.refused
		}
		if !c.refused {
			c.dial(to)
		}
	}
	if h.losses, h.answers = h.losses<<1, h.answers<<1; answered {
		h.answers |= 1
	}
	if answered && (lost || h.owed) {
		h.losses |= 1
	}
	h.owed = lost && !answered
}

// answered reports whether any has lately been.
func (h *handshakes) answered() bool { return h.answers&(1<<cutCalls-1) != 0 }

func (h *handshakes) lossy() uint32 { return uint32(bits.OnesCount8(h.losses)) }

func (h *handshakes) end() {
	for i := range h.calls {
		h.calls[i].hangUp()
	}
	*h = handshakes{}
}

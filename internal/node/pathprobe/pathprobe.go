// Package pathprobe measures the paths from a few other nodes. On each beat, a node sends each of its peers some
// numbered datagrams, and counts the gaps in what its kernel has kept of theirs. Nothing is timed, so a process
// that is starved or stands still, at either end, shows no loss.
package pathprobe

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/transfer"
)

// With burst datagrams a beat, a path that loses 5% has a loss in nearly every other beat, and one that loses 0.5% in one of 17.
const burst = 12

// A hushed node sends only a few, until it or the peer has missed one. A path that loses 5% then shows that after 5 beats, on average.
const few = 2

// lateAfter is more than a busy node's scheduler keeps a thread waiting.
const lateAfter = 250 * time.Millisecond

// Sounder is one node's end of its paths. Only Follow, Paths and LateBeats may be called while it runs.
type Sounder struct {
	Silent bool // for a long simulation, most of whose work the soundings would be

	wanted atomic.Pointer[[]*pb.Peer]
	found  atomic.Pointer[[]*pb.Path]
	late   atomic.Uint32 // a bit for each beat

	name     string
	secret   []byte
	hushed   bool // at this beat
	socket   *socket
	followed []*pb.Peer
	peers    []*peer
}

// peer is a node that is sounded, and that sounds this one.
type peer struct {
	name, address string
	resolved      atomic.Pointer[netip.AddrPort]
	resolving     atomic.Bool
	next          datagram // to send
	token         uint64   // of those that it sends
	tally         tally
	call          call
	handshakes    handshakes
}

// Follow names the peers. One that has no address keeps the one that it had, since a new leader knows none for a node that it has not met.
func (s *Sounder) Follow(peers []*pb.Peer) { s.wanted.Store(&peers) }

// Paths returns those of which something is known. One that is not quiet shows that its peer is alive. The caller must not change them.
func (s *Sounder) Paths() []*pb.Path {
	if paths := s.found.Load(); paths != nil {
		return *paths
	}
	return nil
}

// LateBeats returns for how many of the last eight beats this process woke late.
func (s *Sounder) LateBeats() uint32 { return uint32(bits.OnesCount8(uint8(s.late.Load()))) }

// Run sounds from the UDP port that has the data port's number, until ctx ends. It calls changed when Paths or LateBeats has.
func (s *Sounder) Run(ctx context.Context, name string, data net.Addr, secret []byte, changed func()) (err error) {
	if s.Silent {
		return nil
	} else if s.socket, err = open(ctx, data.String()); err != nil {
		return err
	}
	defer s.socket.close()
	defer s.meet(nil)
	s.name, s.secret = name, secret
	for {
		due := time.Now().Add(tick.Until(time.Second))
		select {
		case <-ctx.Done():
			return nil
		case <-tick.After(time.Second):
		}
		s.hushed = tick.Hushed()
		before, late := s.LateBeats(), s.late.Load()<<1
		if time.Since(due) > lateAfter {
			late |= 1
		}
		if s.late.Store(late); s.beat() || s.LateBeats() != before {
			changed()
		}
	}
}

// beat takes in what has come, sends the next bursts, and reports whether Paths has changed.
func (s *Sounder) beat() bool {
	if wanted := s.wanted.Swap(nil); wanted != nil && !slices.EqualFunc(*wanted, s.followed, equal) {
		s.meet(*wanted)
	}
	overflowed := s.socket.drain(func(d datagram) {
		for _, p := range s.peers {
			if p.token == d.token {
				p.tally.hear(d)
			}
		}
	})
	var paths []*pb.Path
	for _, p := range s.peers {
		p.tally.endBeat(overflowed)
	}
	worried := slices.ContainsFunc(s.peers, func(p *peer) bool { return p.tally.losses != 0 || p.tally.silent >= quietBeats })
	for _, p := range s.peers {
		count := burst
		if p.next.worried = 0; worried {
			p.next.worried = 1
		} else if s.hushed && !p.tally.worried {
			count = few
		}
		if to := p.resolve(); to != nil {
			p.next.serial += s.socket.send(*to, p.next, count)
			p.call.step(*to, p.tally.silent)
			if p.tally.met {
				p.handshakes.end()
			} else if p.tally.silent >= 2*quietBeats {
				p.handshakes.step(*to)
			}
		}
		if path := p.path(); path.Quiet || p.tally.met {
			paths = append(paths, path)
		}
	}
	before := s.Paths()
	s.found.Store(&paths)
	return !slices.EqualFunc(before, paths, equal)
}

func (p *peer) path() *pb.Path {
	called := p.handshakes.answered()
	return &pb.Path{From: p.name, Lossy: p.tally.lossy() + p.handshakes.lossy(), Quiet: p.tally.silent >= quietBeats, Cut: p.call.cut() && !called, Called: called}
}

func equal[M proto.Message](a, b M) bool { return proto.Equal(a, b) }

// meet replaces the peers, and keeps what is known of those that stay.
func (s *Sounder) meet(wanted []*pb.Peer) {
	former := s.peers
	s.followed, s.peers = wanted, nil
	for _, w := range wanted {
		i := slices.IndexFunc(former, func(p *peer) bool { return p.name == w.Name && (p.address == w.DataAddress || w.DataAddress == "") })
		if i >= 0 {
			s.peers = append(s.peers, former[i])
			former = slices.Delete(former, i, i+1)
			continue
		}
		first := datagram{token: s.tokenOf(s.name, w.Name), spell: rand.Uint64() | 1}
		s.peers = append(s.peers, &peer{name: w.Name, address: w.DataAddress, next: first, token: s.tokenOf(w.Name, s.name)})
	}
	for _, p := range former {
		p.call.hangUp()
		p.handshakes.end()
	}
}

// tokenOf marks the datagrams of one path, so that no stranger's are counted.
func (s *Sounder) tokenOf(from, to string) uint64 {
	mac := hmac.New(sha256.New, s.secret)
	mac.Write([]byte("kedge sounding\x00" + from + "\x00" + to))
	return binary.LittleEndian.Uint64(mac.Sum(nil))
}

// resolve returns nil until the peer's name has been looked up, for which the beat does not wait.
func (p *peer) resolve() *netip.AddrPort {
	to := p.resolved.Load()
	if to == nil && p.address != "" && !p.resolving.Swap(true) {
		go func() {
			address, err := net.ResolveUDPAddr("udp", transfer.NameOf(p.address))
			if err != nil {
				time.AfterFunc(time.Minute, func() { p.resolving.Store(false) })
				return
			}
			p.resolved.Store(new(address.AddrPort()))
		}()
	}
	return to
}

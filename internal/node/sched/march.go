package sched

import (
	"sync"
	"time"

	"halyard.example/kedge/internal/base/tick"
)

const (
	// StreamBytes is what a socket is asked to hold from one beat to the next. It is the most that kernels give by default.
	StreamBytes = 3 << 20
	// MarchStreams is the streams that a push has for each core during a march.
	MarchStreams = 2
	// LongestMarchBeat is as long as those streams' sockets can keep a link busy.
	LongestMarchBeat = time.Second / 4
	// MarchOpen is how long after each beat a worker may go on. A usual core needs half of it to fill and empty its sockets.
	MarchOpen = 16 * time.Millisecond
	// Half of longestMarch moves 312 MB a core on the longest beat, even if none of it packs.
	longestMarch = 26 * time.Second
	// A job that calls more often than this has no time to spare between its saves.
	leastMarchInterval = 10 * time.Second
	// A small save stays quick, since no beat is longer than its burst was, or else than a marchAgeShare of its age.
	marchAgeShare = 4
	// Even the smallest save waits for several beats, one after the other.
	leastMarchBeats = 8
)

// march keeps a save to a few beats that every node shares, while the ranks spin on all cores.
//
// Each beat costs the job what the slowest of all its cores takes, and a quicker beat of one node costs as much as one of all.
// So no worker has a say in the period. It follows from the time of the call and the size of the state, which are mostly alike on all nodes.
// A node that receives a larger state than its own keeps the sender's beat.
// Each beat also ends on time, so that a slow core takes more beats, and not a longer one.
//
// A march ends well before the next call is likely. What is left of the save then goes at the pace of its devices.
// See journal/a-march.md.
type march struct {
	mu       sync.Mutex
	called   time.Time     // or when the ranks began to compute
	interval time.Duration // before that call
	longest  time.Duration // of its beats
	allowed  time.Duration // likewise, by the nodes that send to this one
	burst    time.Duration // from the call until all was packed
}

// MarchLasts returns how long a march lasts after such an interval between calls. It is 0 if there is none.
func MarchLasts(interval time.Duration) time.Duration {
	if interval < leastMarchInterval {
		return 0
	}
	return min(longestMarch, interval/4*3)
}

// MarchBeats returns how many beats so many streams need for a state. Each fills its socket, or hands the disk three chunks, however small.
func MarchBeats(state, packed int64, streams int) int64 {
	return max(leastMarchBeats, max(packed, state/2)/int64(streams*StreamBytes))
}

// MarchBeat returns the longest period with which so many beats fit into half of a march.
func MarchBeat(interval time.Duration, beats int64) time.Duration {
	return Beat(min(LongestMarchBeat, MarchLasts(interval)/2/time.Duration(beats)))
}

// reset says that the ranks have begun to compute.
func (m *march) reset(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.called, m.interval = now, 0
}

func (m *march) begin(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.called, m.interval = now, now.Sub(m.called)
	m.longest, m.allowed, m.burst = MarchBeat(m.interval, leastMarchBeats), LongestMarchBeat, 0
}

func (m *march) plan(now time.Time, beats int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.longest, m.burst = MarchBeat(m.interval, beats), now.Sub(m.called)
}

// beat returns the period, or 0 if the march is over.
func (m *march) beat(now time.Time) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if age := now.Sub(m.called); age < MarchLasts(m.interval) && m.allowed > 0 {
		return Beat(min(m.longest, m.allowed, max(m.burst, age/marchAgeShare)))
	}
	return 0
}

// Allows returns the longest beat on which a receiver may take this node's bytes. It is 0 if they cannot wait for any.
func (w *Worker) Allows() time.Duration {
	m := &w.crew.s.march
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.called) < MarchLasts(m.interval) {
		return m.longest
	}
	return 0
}

// Heed takes in what a sender Allows, which may have far more bytes than this node. That holds until the next call.
func (s *Scheduler) Heed(allowed time.Duration) {
	s.march.mu.Lock()
	defer s.march.mu.Unlock()
	s.march.allowed = min(s.march.allowed, allowed)
}

// Packed says how many bytes the save has to move.
func (s *Scheduler) Packed(state, packed int64) {
	s.march.plan(time.Now(), MarchBeats(state, packed, s.Streams(state)))
}

// March returns the period that all work on bytes should keep to, or 0 if it may choose its own.
func (s *Scheduler) March() time.Duration {
	if !s.crowded.Load() {
		return 0
	}
	return s.march.beat(time.Now())
}

// Streams is Width for the sockets of a push, and for the chunks that are on their way from there to a disk.
func (s *Scheduler) Streams(bytes int64) int {
	if s.March() == 0 {
		return s.Width(bytes)
	}
	return min(MarchStreams*s.Width(bytes), s.Need(bytes).Workers())
}

// KeepStep comes before each piece of a save's work. If the beat of a march has ended, it sleeps until the next.
func (s *Scheduler) KeepStep() {
	if period := s.March(); period > 0 {
		if left := tick.Until(period); isOver(period, left) {
			sleepInCredit(left)
		}
	}
}

// isOver reports whether a beat has ended, from the time that is left until the next. A worker may wake a little early.
func isOver(period, left time.Duration) bool {
	return period-left > MarchOpen && left > time.Millisecond
}

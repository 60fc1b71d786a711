package rpc

import (
	"encoding/binary"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/tick"
)

// timesSize is the part of a message's header in which a leader gives the times of earlier messages, by the job's
// clock: when its last one left, how many it has received, and when the last of those arrived. Others send zeros.
const timesSize = 3 * 8

// timekeeper carries the job's clock over a link.
type timekeeper struct {
	mu             sync.Mutex
	told           *tick.Clock
	follower       *tick.Follower
	sent, received passage
}

// passage is the latest message in one direction.
type passage struct {
	count uint64
	at    time.Time
}

// Tell has the link give the other end the times of its messages.
func (l *Link) Tell(clock *tick.Clock) {
	l.times.mu.Lock()
	defer l.times.mu.Unlock()
	l.times.told = clock
}

// Follow keeps clock with the one that the other end tells.
func (l *Link) Follow(clock *tick.Clock) {
	l.times.mu.Lock()
	defer l.times.mu.Unlock()
	l.times.follower = clock.Follow()
}

func (k *timekeeper) write(times []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.told != nil && k.sent.count > 0 && k.received.count > 0 {
		binary.BigEndian.PutUint64(times, uint64(k.told.At(k.sent.at)))
		binary.BigEndian.PutUint64(times[8:], k.received.count)
		binary.BigEndian.PutUint64(times[16:], uint64(k.told.At(k.received.at)))
	}
}

func (k *timekeeper) noteSent(at time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sent = passage{k.sent.count + 1, at}
}

func (k *timekeeper) noteReceived(at time.Time, times []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if count := binary.BigEndian.Uint64(times[8:]); k.follower != nil && count > 0 {
		k.follower.Heard(int64(binary.BigEndian.Uint64(times)), k.received.at)
		if count == k.sent.count {
			k.follower.Told(k.sent.at, int64(binary.BigEndian.Uint64(times[16:])))
		}
		k.follower.Adjust(at)
	}
	k.received = passage{k.received.count + 1, at}
}

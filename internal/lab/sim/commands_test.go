package sim

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// commands is what the world remembers in order to judge the operator's commands.
type commands struct {
	unanswered *pb.Command          // its leader went away
	stamped    []*pb.Command        // every rollback and reset so far
	finished   map[uint64]bool      // the nonces of those that have succeeded
	purged     map[string]time.Time // when each directory last lost files
	taken      map[string][]byte    // those files
	bereft     map[string]bool      // those of them whose loss the leader must find before it drops copies
}

func (w *world) stamp(command *pb.Command) {
	if command.Nonce == 0 && (command.Verb == pb.Command_ROLLBACK || command.Verb == pb.Command_RESET) {
		command.Nonce, w.stamped = w.rand.Uint64()|1, append(w.stamped, command)
	}
}

// sendAgain does as a client does that has lost its leader, or that never got an answer which was sent.
func (w *world) sendAgain() {
	switch {
	case w.request.command != nil || w.now.Sub(epochStart) > faultTime:
	case w.unanswered != nil:
		if w.command(w.unanswered); w.request.command != nil {
			w.unanswered = nil
		}
	case len(w.stamped) > 0 && w.rand.IntN(100) == 0:
		if command := w.stamped[w.rand.IntN(len(w.stamped))]; w.finished[command.Nonce] {
			w.command(command)
		}
	}
}

// checkOnce refuses a second effect of a command. An epoch that has been replaced may not know of the first, and has none itself.
func checkOnce(w *world, g *group, entry *pb.Entry) {
	if entry.Command != 0 && w.finished[entry.Command] && g.cat.Epoch() == w.ledger().Epoch {
		w.violate("a command that had succeeded was carried out again: %v", entry)
	}
}

// checkAnswer holds a success to what a new allocation on other nodes would find in the store.
func checkAnswer(w *world, r request, answer *pb.Answer) {
	verb, stored := r.command.Verb, w.ledger()
	if answer.Error != "" || r.leader.group.cat.Epoch() != stored.Epoch {
		return
	}
	again := w.finished[r.command.Nonce]
	w.finished[r.command.Nonce] = r.command.Nonce != 0
	if r.command.Nonce != 0 && !again && w.fork != nil {
		w.fork.chosen = w.now
	}
	switch {
	case verb == pb.Command_RESET && !again && len(stored.Resets) == 0:
		w.violate("a reset succeeded, though the store log does not have it")
	case verb == pb.Command_ROLLBACK && !again && len(answer.Checkpoints) > 0:
		info := answer.Checkpoints[0]
		for _, d := range stored.Durable {
			if info.Parent < d.Id && d.Id < info.Id && !d.PassedOver {
				w.violate("a rollback to %d succeeded, though the store log still offers %d", info.Parent, d.Id)
			}
		}
		if !info.PassedOver && stored.Floor < info.Id {
			w.violate("rollback %d has succeeded, but the floor is %d", info.Id, stored.Floor)
		}
	case verb == pb.Command_DRAIN && len(answer.Checkpoints) > 0:
		checkInStore(w, stored, answer.Checkpoints[0].Id, r.sent)
		for _, f := range w.facts {
			if f.pinned && !f.saved.IsZero() && f.saved.Before(r.sent) && f.call.at.After(w.resetAt) && slices.Contains(stored.Pins, f.id) {
				checkInStore(w, stored, f.id, r.sent)
			}
		}
	}
}

// checkInStore requires every file of a checkpoint, unless a purge has come since the given time.
func checkInStore(w *world, stored *pb.Ledger, id uint64, since time.Time) {
	i := slices.IndexFunc(stored.Durable, func(d *pb.DurableEntry) bool { return d.Id == id })
	if i < 0 {
		w.violate("a drain succeeded, though the store log does not list %d", id)
		return
	}
	d := stored.Durable[i]
	if !w.purged[d.Dir].Before(since) {
		return
	}
	record, err := ledger.ReadManifest(context.Background(), &storeClient{w: w}, d)
	if err != nil || d.Lost {
		w.violate("a drain succeeded, though the store alone cannot restore %d (lost: %v, %v)", id, d.Lost, err)
		return
	}
	for position, b := range record.Bundles {
		if w.files[ledger.BundleKey(d.Dir, position, b.Id)] == nil {
			w.violate("a drain succeeded, though the store lacks a bundle of %d", id)
		}
	}
}

// purge deletes some bundles of a durable checkpoint, as a site's cleaning of old files does.
func purge(w *world) {
	durable := w.ledger().Durable
	if len(durable) == 0 {
		return
	}
	d := durable[w.rand.IntN(len(durable))]
	dir := d.Dir
	for _, key := range slices.Sorted(maps.Keys(w.files)) {
		if strings.HasPrefix(key, dir+"/") && strings.HasSuffix(key, ".bundle") && w.rand.IntN(2) == 0 {
			w.logf("purge %s", key)
			w.taken[key] = w.files[key]
			delete(w.files, key)
			w.purged[dir] = w.now
			w.noteBereft(d, key)
		}
	}
}

// undoPurges puts back the files that the store log still needs.
func undoPurges(w *world) {
	for _, dir := range ledger.Dirs(w.ledger()) {
		for key, data := range w.taken {
			if strings.HasPrefix(key, dir+"/") && w.files[key] == nil {
				w.files[key] = data
			}
		}
	}
	clear(w.taken)
}

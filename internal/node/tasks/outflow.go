package tasks

import (
	"sync"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

const blockBytes = bundle.ChunkBytes

// outflow is the part of a file for the store that has been made, and that the store has not taken yet.
// Only append is for several goroutines.
type outflow struct {
	sink   store.Sink
	rooms  *tier.Rooms
	handed int64
	ended  bool // nothing more will be appended

	mu     sync.Mutex
	blocks []block
	start  int64 // of the first
	end    int64
}

type block struct {
	data    []byte
	release func()
}

// append adds data, and tells placed where, if that is not nil.
func (o *outflow) append(data []byte, placed func(offset int64)) error {
	o.mu.Lock()
	offset := o.end
	for o.end += int64(len(data)); o.start+int64(len(o.blocks))*blockBytes < o.end; {
		room, release, err := o.rooms.Take()
		if err != nil {
			o.mu.Unlock()
			return err
		}
		o.blocks = append(o.blocks, block{room, release})
	}
	pieces := o.pieces(offset, o.end)
	o.mu.Unlock()
	for _, piece := range pieces {
		data = data[copy(piece.data, data):]
	}
	if placed != nil {
		placed(offset)
	}
	return nil
}

// Write implements io.Writer.
func (o *outflow) Write(data []byte) (int, error) {
	if err := o.append(data, nil); err != nil {
		return 0, err
	}
	return len(data), nil
}

type piece struct {
	data   []byte
	offset int64
}

func (o *outflow) pieces(from, to int64) (pieces []piece) {
	for from < to {
		data := o.blocks[(from-o.start)/blockBytes].data[from%blockBytes:]
		data = data[:min(int64(len(data)), to-from)]
		pieces = append(pieces, piece{data, from})
		from += int64(len(data))
	}
	return pieces
}

// hand returns the jobs that give the store up to so many bytes more. No append is running.
func (o *outflow) hand(bytes int64) (jobs []func() error) {
	to := min(o.end, o.handed+bytes)
	if to < o.end || !o.ended {
		to -= to % store.PieceAlignment
	}
	for _, p := range o.pieces(o.handed, to) {
		o.handed += int64(len(p.data))
		jobs = append(jobs, func() error {
			o.sink.Add(p.data, p.offset)
			return nil
		})
	}
	return jobs
}

// finish comes after the last append.
func (o *outflow) finish() {
	o.ended = true
	o.sink.End(o.end)
}

// progress is the sink's, and frees the blocks that the store is done with.
func (o *outflow) progress() (store.Progress, error) {
	progress, err := o.sink.Progress()
	for ; o.start+blockBytes <= progress.Freed; o.start += blockBytes {
		o.blocks[0].release()
		o.blocks = o.blocks[1:]
	}
	return progress, err
}

// close may come while writes are under way, since their file is then given up.
func (o *outflow) close() {
	o.sink.Recall()
	for _, b := range o.blocks {
		b.release()
	}
}

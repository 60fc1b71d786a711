package transfer

import (
	"context"
	"encoding/binary"
	"fmt"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// MemoHolder has remembered set-ups.
type MemoHolder interface {
	// ReadMemo returns one chunk of a rank's memo, which is valid until release, and the bytes of the whole.
	ReadMemo(set pb.MemoKey, ref bundle.Ref) (chunk []byte, bytes int64, release func(), err error)
}

// WithMemos returns a Holder that serves memos too.
func WithMemos(h Holder, m MemoHolder) Holder {
	return struct {
		Holder
		MemoHolder
	}{h, m}
}

func (s *session) memo(f frame) error {
	var set pb.MemoKey
	holder, able := s.holder.(MemoHolder)
	if !able || int(f.Length) != binary.Size(set) {
		return errMalformed
	} else if err := binary.Read(s.records, binary.LittleEndian, &set); err != nil {
		return err
	}
	chunk, bytes, release, err := holder.ReadMemo(set, f.Ref)
	if err != nil {
		return s.reply(nil, err)
	}
	defer release()
	return s.sendBy(s.chunks(), frame{Kind: replyOK, ShardBytes: bytes}, chunk)
}

// ReadMemo fetches one chunk of a rank's memo into room, and returns the bytes of the whole. The rank verifies it.
func (c *Client) ReadMemo(ctx context.Context, address string, set pb.MemoKey, ref bundle.Ref, room []byte) (chunk []byte, bytes int64, err error) {
	question, _ := binary.Append(nil, binary.LittleEndian, set) // its fields have fixed sizes
	err = c.do(ctx, address, request{frame: frame{Kind: opReadMemo, Ref: ref}, body: question, reply: func(c *conn, f frame) error {
		if bytes = f.ShardBytes; bytes <= int64(ref.Chunk)*bundle.ChunkBytes || bytes > maxShardBytes {
			return fmt.Errorf("the peer's memo of %d bytes has no %v", bytes, ref)
		}
		_, length := bundle.Extent(bytes, ref.Chunk)
		chunk = room[:length]
		return readInto(chunk, c.chunks(), f, ref)
	}})
	return chunk, bytes, err
}

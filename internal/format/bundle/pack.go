package bundle

import (
	"sync"

	"halyard.example/kedge/internal/format/codec"
)

// Packed is a chunk's stored form, which is known to unpack to the chunk.
type Packed struct {
	// Stored starts where the room given to Pack did, if that was large enough.
	Stored []byte
	// Fallback is why the chunk is stored raw although the codec had shrunk it.
	// It means a fault in the codec or in this node's memory, and should be logged.
	Fallback error

	ref   Ref
	codec codec.ID
}

// encode is a variable so that a test can put a fault in it.
var encode = codec.Encode

var proofs = sync.Pool{New: func() any { return new([ChunkBytes]byte) }}

// Pack compresses a chunk into room, then decodes the result and checks its hash,
// as a restore will. It fails with ErrCorrupt only if data is not the chunk.
// It is safe for concurrent use.
func (x *Index) Pack(ref Ref, room, data []byte) (Packed, error) {
	p := Packed{ref: ref}
	if p.Stored, p.codec = encode(room[:0], data); p.codec != codec.Raw {
		proof := proofs.Get().(*[ChunkBytes]byte)
		defer proofs.Put(proof)
		if p.Fallback = x.unpack(ref, proof[:len(data)], p.Stored, p.codec); p.Fallback == nil {
			return p, nil
		}
		p.Stored, p.codec = append(p.Stored[:0], data...), codec.Raw
	}
	return p, x.Verify(ref, p.Stored)
}

func (x *Index) unpack(ref Ref, dst, stored []byte, id codec.ID) error {
	if err := codec.Decode(dst, stored, id); err != nil {
		return corrupt("%s does not decode: %v", x.describe(ref), err)
	}
	return x.Verify(ref, dst)
}

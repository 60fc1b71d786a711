package bundle

import (
	"slices"

	"halyard.example/kedge/internal/format/codec"
)

// Packed is a chunk's stored form, which is known to unpack to the chunk.
type Packed struct {
	// Stored starts where the room given to PackInto did, if that was large enough.
	Stored []byte
	// Fallback is why the chunk is stored raw although the codec had shrunk it.
	// It means a fault in the codec or in this node's memory, and should be logged.
	Fallback error

	ref   Ref
	codec codec.ID
}

// encode is a variable so that a test can put a fault in it.
var encode = codec.Encode

// PackInto compresses a chunk into room, then decodes the result into proof and checks its hash,
// as a restore will. It fails with ErrCorrupt only if data is not the chunk.
// It is safe for concurrent use.
func (x *Index) PackInto(ref Ref, room, proof, data []byte) (Packed, error) {
	p := Packed{ref: ref}
	if p.Stored, p.codec = encode(room[:0], data); p.codec != codec.Raw {
		if p.Fallback = x.unpack(ref, slices.Grow(proof[:0], len(data))[:len(data)], p.Stored, p.codec); p.Fallback == nil {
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

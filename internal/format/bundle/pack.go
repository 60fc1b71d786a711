package bundle

import (
	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/uncached"
	"halyard.example/kedge/internal/format/codec"
)

// Form is how a chunk is stored or sent.
type Form struct {
	Length uint32
	Codec  codec.ID
	// Proof ties compressed bytes to the chunk that they were seen to decode to, so that they can be verified with no codec.
	// It is their hash, XOR the chunk's. No file holds it: it is zero for a raw chunk, and where it is not known.
	Proof Hash
}

// Packed is a chunk in some form, as it was found. It is not believed until it is sealed or unpacked.
type Packed struct {
	Form
	Data []byte

	sealed *Hash // if it was Sealed, as which chunk
}

// Raw returns the form of a chunk that is not compressed.
func Raw(chunk []byte) Packed { return Packed{Form: Form{Length: uint32(len(chunk))}, Data: chunk} }

// Proven reports whether the bytes can be verified with no codec.
func (f Form) Proven() bool { return f.Codec == codec.Raw || f.Proof != Hash{} }

func (h Hash) xor(other Hash) Hash {
	for i := range h {
		h[i] ^= other[i]
	}
	return h
}

func (p Packed) sealedAs(chunk Hash) bool { return p.sealed != nil && *p.sealed == chunk }

// Pack hashes a chunk of a snapshot and compresses it into room, in one pass. It decodes the result as a restore
// would, and compares. If see is not nil, it is shown each piece of the chunk once, while that is in the cache.
// Pieces start at multiples of 64 bytes.
//
// The chunk stays raw, where it lies, if nothing is gained. So it does with an error, which means a fault in the
// codec or in this node's memory, and should be logged.
func Pack(chunk, room []byte, see func(offset int, piece []byte)) (Sealed, error) {
	return PackWith(codec.Thorough, chunk, room, see)
}

// PackWith is Pack with a choice of effort.
func PackWith(effort codec.Effort, chunk, room []byte, see func(offset int, piece []byte)) (Sealed, error) {
	var raw, stored xxh3.Hasher
	seen := 0
	data, id, err := codec.Pack(room, chunk, effort, codec.Observer{
		Original: func(offset int, piece []byte) {
			add(&raw, offset, piece)
			end := offset + len(piece)
			if end < len(chunk) {
				end &^= 63
			}
			if see != nil && end > seen {
				see(seen, chunk[seen:end])
				seen = end
			}
		},
		Encoded: func(offset int, piece []byte) { add(&stored, offset, piece) },
	})
	hash := Hash(raw.Sum128().Bytes())
	if id == codec.Raw {
		return Sealed{Raw(chunk).Form, chunk, hash}, err
	}
	return Sealed{Form{uint32(len(data)), id, hash.xor(stored.Sum128().Bytes())}, data, hash}, nil
}

func add(sum *xxh3.Hasher, offset int, piece []byte) {
	if offset == 0 {
		sum.Reset()
	}
	_, _ = sum.Write(piece)
}

// Unpack puts a chunk's verified bytes in dst, which has its size, and returns them. A raw chunk may lie there already.
// Its only error is ErrCorrupt.
func (x *Index) Unpack(ref Ref, p Packed, dst []byte) (Sealed, error) {
	chunk := Sealed{Raw(dst).Form, dst, x.Hash(ref)}
	if p.Codec == codec.Raw && len(p.Data) == len(dst) {
		if &p.Data[0] == &dst[0] {
			return x.Seal(ref, Packed{chunk.form, dst, p.sealed}, nil)
		} else if p.sealedAs(chunk.hash) {
			uncached.Copy(dst, p.Data)
			return chunk, nil
		}
	}
	var sum xxh3.Hasher
	if err := codec.DecodeTiles(dst, p.Data, p.Codec, func(tile []byte) { _, _ = sum.Write(tile) }); err != nil {
		return Sealed{}, corrupt("%s does not decode: %v", x.describe(ref), err)
	}
	if sum.Sum128().Bytes() != chunk.hash {
		return Sealed{}, x.mismatch(ref)
	}
	return chunk, nil
}

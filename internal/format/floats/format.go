package floats

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"strings"
)

// format is a kind of float. A value is a NaN or infinite if every bit of its exponent is set,
// and in each kind the exponent lies within one 16-bit word. So one loop serves them all.
type format struct {
	bytes    int64  // of a value, or of one part of a complex value
	exponent uint64 // its bits in 8 bytes of values, read as little-endian
	others   uint64 // 1 in each word that has none of them
}

// quadruple is IEEE's binary128, which is Fortran's real(16).
var quadruple = newFormat(16, 0x7fff<<48)

// longDouble has its exponent in the second 8 of its 16 bytes. The processor decides where: x87's 80 bits
// are followed by padding, and arm64 has quadruple precision. It is nil on other processors.
var longDouble = map[string]*format{"amd64": newFormat(16, 0x7fff), "arm64": quadruple}[runtime.GOARCH]

// formats goes by NumPy's names.
var formats = map[string]*format{
	"<f2": newFormat(2, 0x7c00_7c00_7c00_7c00), ">f2": newFormat(2, 0x007c_007c_007c_007c),
	"<f4": newFormat(4, 0x7f80_0000_7f80_0000), ">f4": newFormat(4, 0x0000_807f_0000_807f),
	"<c8": newFormat(4, 0x7f80_0000_7f80_0000), ">c8": newFormat(4, 0x0000_807f_0000_807f),
	"<f8": newFormat(8, 0x7ff0_0000_0000_0000), ">f8": newFormat(8, 0x0000_0000_0000_f07f),
	"<c16": newFormat(8, 0x7ff0_0000_0000_0000), ">c16": newFormat(8, 0x0000_0000_0000_f07f),
	"<f16": longDouble, "<c32": longDouble,
}

func newFormat(bytes int64, exponent uint64) *format {
	f := &format{bytes: bytes, exponent: exponent}
	for shift := 0; shift < 64; shift += 16 {
		if uint16(exponent>>shift) == 0 {
			f.others |= 1 << shift
		}
	}
	return f
}

// formatOf returns the format of a region's values, or nil if they are not floats.
func formatOf(description string) *format {
	if property(description, "floats=") == "binary128" {
		return quadruple
	}
	return formats[strings.TrimSpace(property(description, "type="))]
}

// property returns what follows key in a region's description, or "".
func property(description, key string) string {
	for line := range strings.Lines(description) {
		if value, found := strings.CutPrefix(line, key); found {
			return strings.TrimSuffix(value, "\n")
		}
	}
	return ""
}

// countFrom is count for the part of a region that starts at offset, a multiple of 8. It may split a long double.
func (f *format) countFrom(offset int64, data []byte) (n int64) {
	if f.bytes != 16 {
		return f.count(data)
	}
	for at := int((offset + 8) % 16); at+8 <= len(data); at += 16 {
		n += f.countIn(binary.LittleEndian.Uint64(data[at:]))
	}
	return n
}

// count returns how many of the values in data are not finite.
func (f *format) count(data []byte) int64 {
	n, rest := f.countVectors(data)
	return n + f.countWords(rest)
}

// countWords is count on any processor, 8 bytes at a time.
func (f *format) countWords(data []byte) (n int64) {
	for ; len(data) >= 8; data = data[8:] {
		n += f.countIn(binary.LittleEndian.Uint64(data))
	}
	var last [8]byte
	copy(last[:], data)
	return n + f.countIn(binary.LittleEndian.Uint64(last[:]))
}

func (f *format) countIn(values uint64) int64 {
	const low = 0x7fff_7fff_7fff_7fff
	unset := f.exponent&^values | f.others // a word of it is zero where a value is not finite
	return int64(bits.OnesCount64(^(unset&low + low | unset | low)))
}

package formats

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
)

// The tags of a classic header's lists.
const (
	dimensionList = 10
	variableList  = 11
	attributeList = 12
)

// These bound the memory and the time that a header can take.
const (
	maxDimensions  = 1 << 20
	maxHeaderBytes = 256 << 20
)

// typeBytes is the size of each nc_type. They count from 1.
var typeBytes = []int64{1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8}

// widths is the bytes of a classic header's counts and offsets.
type widths struct{ count, offset int }

var classicVersions = map[string]widths{"CDF\x01": {4, 4}, "CDF\x02": {4, 8}, "CDF\x05": {8, 8}}

const magicBytes = 4

func classicWidths(f file) (w widths, classic bool) {
	for magic, w := range classicVersions {
		if f.has(0, magic) {
			return w, true
		}
	}
	return widths{}, false
}

func isNetCDF(f file) bool {
	_, classic := classicWidths(f)
	return classic || isHDF5(f)
}

// checkNetCDF requires that a classic file has all that its header lists, and no record that the header does not count.
// A NetCDF-4 file is an HDF5 file.
func checkNetCDF(f file) error {
	w, classic := classicWidths(f)
	if !classic && isHDF5(f) {
		return checkHDF5(f)
	} else if !classic {
		return errors.New("it has no NetCDF signature")
	}
	records, data, err := readClassic(f, w, func(variable) {})
	if err != nil {
		return err
	}
	least, most := data.ends(records)
	if f.Size() < least {
		return fmt.Errorf("it has %d bytes, and by its NetCDF header it lacks %d more", f.Size(), least-f.Size())
	}
	if f.Size() > most { // the library writes the count only when it syncs or closes the file
		return fmt.Errorf("it has more than the %d records that its NetCDF header counts, so its writer has not closed it", records)
	}
	return nil
}

// readClassic visits the variables of a header.
func readClassic(f file, w widths, visit func(variable)) (records int64, data classicData, err error) {
	h := &classicHeader{in: bufio.NewReader(f.from(magicBytes)), widths: w, left: maxHeaderBytes}
	records = h.records()
	dimensions := h.dimensions()
	h.fillValue()
	for n := h.list(variableList); n > 0 && h.err == nil; n-- {
		v := h.variable(dimensions)
		data.add(v)
		visit(v)
	}
	return records, data, endedIn("its NetCDF header", h.err)
}

// variable is where a variable's values lie, or for a record variable, those in the first record.
type variable struct {
	begin, bytes int64
	cells        int64
	inRecords    bool
	kind         int64  // its nc_type
	fill         string // its _FillValue, if it has one
}

// classicData sums up the variables of a header.
type classicData struct {
	hasField        bool
	fixedEnd        int64
	recordVariables int64
	recordsBegin    int64
	recordBytes     int64
}

func (d *classicData) add(v variable) {
	d.hasField = d.hasField || v.isField()
	if !v.inRecords {
		d.fixedEnd = max(d.fixedEnd, sum(v.begin, padded(v.bytes)))
	} else if d.recordVariables++; d.recordVariables == 1 {
		d.recordsBegin, d.recordBytes = v.begin, v.bytes // the records of a single variable are not padded
	} else {
		d.recordsBegin, d.recordBytes = min(d.recordsBegin, v.begin), sum(padded(d.recordBytes), padded(v.bytes))
	}
}

// ends returns the sizes between which a file with so many records is whole.
func (d *classicData) ends(records int64) (least, most int64) {
	switch end := sum(d.recordsBegin, product(records, d.recordBytes)); {
	case d.recordVariables == 0:
		return d.fixedEnd, math.MaxInt64
	case records == 0: // a gap before the records need not have been written
		return d.fixedEnd, end
	default:
		return max(d.fixedEnd, end), padded(end)
	}
}

// These three stop at the largest int64, which no file reaches.
func sum(a, b int64) int64 { return min(a, math.MaxInt64-b) + b }
func padded(n int64) int64 { return sum(n, -n&3) }
func product(a, b int64) int64 {
	if high, low := bits.Mul64(uint64(a), uint64(b)); high == 0 && low <= math.MaxInt64 {
		return int64(low)
	}
	return math.MaxInt64
}

// classicHeader reads a header in order. After its first error, every number is 0.
type classicHeader struct {
	in     *bufio.Reader
	widths widths
	left   int64 // of maxHeaderBytes
	word   [8]byte
	err    error
}

func (h *classicHeader) fail(problem string) {
	if h.err == nil {
		h.err = errors.New("its NetCDF header " + problem)
	}
}

// take reports whether so many more bytes may be read.
func (h *classicHeader) take(bytes int64) bool {
	if bytes > h.left {
		h.fail(fmt.Sprintf("is longer than %d MiB", maxHeaderBytes>>20))
	} else {
		h.left -= bytes
	}
	return h.err == nil
}

func (h *classicHeader) signed(width int) int64 {
	if !h.take(int64(width)) {
		return 0
	}
	if _, h.err = io.ReadFull(h.in, h.word[:width]); h.err != nil {
		return 0
	}
	return int64(binary.BigEndian.Uint64(h.word[:])) >> (64 - 8*width)
}

func (h *classicHeader) number(width int) int64 {
	n := h.signed(width)
	if n < 0 {
		h.fail("has a negative size")
	}
	return max(n, 0)
}

func (h *classicHeader) count() int64 { return h.number(h.widths.count) }

func (h *classicHeader) skip(bytes int64) {
	if h.take(padded(bytes)) {
		_, h.err = h.in.Discard(int(padded(bytes)))
	}
}

func (h *classicHeader) skipName() {
	length := h.count()
	if length == 0 {
		h.fail("has an empty name")
	}
	h.skip(length)
}

func (h *classicHeader) records() int64 {
	n := h.signed(h.widths.count)
	if n < 0 {
		h.fail("does not count its records, so its end cannot be known")
	}
	return max(n, 0)
}

// list returns the length of the list that comes next.
func (h *classicHeader) list(tag int64) int64 {
	got, n := h.number(4), h.count()
	if got != tag && (got != 0 || n != 0) {
		h.fail("has a list of an unknown kind")
	}
	return n
}

func (h *classicHeader) elementBytes(kind int64) int64 {
	if kind < 1 || kind > int64(len(typeBytes)) {
		h.fail("has an unknown type")
		return 0
	}
	return typeBytes[kind-1]
}

// dimensions returns their lengths. That of the record dimension is 0.
func (h *classicHeader) dimensions() (lengths []int64) {
	n := h.list(dimensionList)
	if n > maxDimensions {
		h.fail(fmt.Sprintf("has more than %d dimensions", maxDimensions))
	}
	for ; n > 0 && h.err == nil; n-- {
		h.skipName()
		lengths = append(lengths, h.count())
	}
	return lengths
}

// fillValue passes over a list of attributes, and returns the bytes of _FillValue if that is among them.
func (h *classicHeader) fillValue() (fill string) {
	const name = "\x0a_FillValue" // after the last byte of its length
	for n := h.list(attributeList); n > 0 && h.err == nil; n-- {
		next, _ := h.in.Peek(h.widths.count - 1 + len(name)) // the reads that follow report an error
		isFill := bytes.HasSuffix(next, []byte(name))
		h.skipName()
		element := h.elementBytes(h.number(4))
		count := h.count()
		if value, _ := h.in.Peek(int(element)); isFill && count == 1 {
			fill = string(value)
		}
		h.skip(product(element, count))
	}
	return fill
}

func (h *classicHeader) variable(dimensions []int64) (v variable) {
	h.skipName()
	cells := int64(1)
	for n := h.count(); n > 0 && h.err == nil; n-- {
		switch id := h.count(); {
		case id >= int64(len(dimensions)):
			h.fail("has a variable with an unknown dimension")
		case dimensions[id] == 0:
			v.inRecords = true
		default:
			cells = product(cells, dimensions[id])
		}
	}
	v.fill, v.kind = h.fillValue(), h.number(4)
	v.cells, v.bytes = cells, product(cells, h.elementBytes(v.kind))
	h.skip(int64(h.widths.count)) // vsize, which is wrong for a variable of 4 GiB or more
	v.begin = h.number(h.widths.offset)
	return v
}

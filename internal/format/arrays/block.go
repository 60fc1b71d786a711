// Package arrays knows where regions lie in global arrays. It checks that a checkpoint's
// descriptions agree, finds the bundles that hold given cells, and plans the copies
// from one layout to another. It is pure. internal/format/bundle-format.md defines the descriptions.
package arrays

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// maxArrayBytes keeps every offset and product far from overflow.
const maxArrayBytes = 1 << 56

// Block is a region, as a part of a global array.
type Block struct {
	Array   string
	Type    string  // empty for plain bytes
	Floats  string  // whether a type that NumPy lacks is one of floats, if that is known
	Shape   []int64 // of the global array
	Fortran bool
	Same    bool   // the region is the whole array, on each rank that has it
	Sum     uint64 // with Same: of its values, in whatever order they lie
	Output  bool   // with Same: it is the mark of an appended file
	Value   string // what its bytes stand for, if that is not an array

	Directory string // with Output: from where a relative name was given
	Site      string // with Output: a hash of where the job lay

	Offset   int64 // of the region, in its shard
	Element  int64 // bytes
	Interior Box   // the cells that the block stands for
	Extent   Box   // those and the halo: all that the region holds
}

// description is the values of the keys that concern arrays.
type description struct{ kind, floats, shape, order, array, global, offset, halo, same, output, directory, site, value string }

func split(text string) (d description) {
	for line := range strings.SplitSeq(text, "\n") {
		switch key, value, _ := strings.Cut(line, "="); key {
		case "type":
			d.kind = value
		case "floats":
			d.floats = value
		case "shape":
			d.shape = value
		case "order":
			d.order = value
		case "array":
			d.array = value
		case "global":
			d.global = value
		case "offset":
			d.offset = value
		case "halo":
			d.halo = value
		case "same":
			d.same = value
		case "output":
			d.output = value
		case "directory":
			d.directory = value
		case "site":
			d.site = value
		case "value":
			d.value = value
		}
	}
	return d
}

// Parse returns the block that a region is, or nil if it is not described as one.
func Parse(r bundle.Region) (*Block, error) {
	d := split(r.Description)
	var b *Block
	switch {
	case d.same != "":
		sum, err := strconv.ParseUint(d.same, 16, 64)
		if b = d.alone(r); b != nil && err == nil {
			b.Same, b.Sum, b.Output = true, sum, d.output != ""
			if b.Output {
				b.Directory, b.Site = d.directory, d.site
			}
			return b, nil
		}
	case d.global == "":
		return nil, nil
	default:
		if b = d.block(r); b != nil {
			return b, nil
		}
	}
	return nil, fmt.Errorf("region %q has the impossible description %q", r.Name, r.Description)
}

// Alone returns a region as an array of its own, whatever it may be a block of. One without a usable type is bytes.
func Alone(r bundle.Region) *Block {
	if b := split(r.Description).alone(r); b != nil {
		return b
	}
	return description{}.alone(r)
}

func (d description) alone(r bundle.Region) *Block {
	b := &Block{Array: r.Name, Offset: r.Offset, Type: d.kind, Floats: d.floats, Value: d.value, Fortran: d.order == "F", Element: 1, Shape: []int64{r.Bytes}}
	if d.kind != "" {
		b.Element, b.Shape = ElementBytes(d.kind), numbers(d.shape)
	}
	if bytes, ok := size(b.Element, b.Shape); !ok || bytes != r.Bytes {
		return nil
	}
	b.Interior = Whole(b.Shape)
	if len(b.Shape) > MaxDims { // it can only be taken whole
		b.Element, b.Interior = r.Bytes, Box{}
	}
	b.Extent = b.Interior
	return b
}

func (d description) block(r bundle.Region) *Block {
	b := d.alone(r)
	global, offset, halo := numbers(d.global), numbers(d.offset), numbers(d.halo)
	dims := len(global)
	if b == nil || b.Type == "" || dims > MaxDims || len(b.Shape) != dims || len(offset) != dims || len(halo) != 2*dims {
		return nil
	}
	if _, ok := size(b.Element, global); !ok {
		return nil
	}
	for i := range dims {
		before, after := halo[2*i], halo[2*i+1]
		end := offset[i] + b.Shape[i] - before - after
		if min(before, after, offset[i]) < 0 || end < offset[i] || end > global[i] {
			return nil
		}
		b.Interior.Lo[i], b.Interior.Hi[i] = offset[i], end
		b.Extent.Lo[i], b.Extent.Hi[i] = offset[i]-before, end+after
	}
	if b.Shape = global; d.array != "" {
		b.Array = d.array
	}
	return b
}

// numbers parses a list with commas or colons. What is no size becomes -1.
func numbers(text string) []int64 {
	list := make([]int64, 0, MaxDims)
	for field := range strings.FieldsFuncSeq(text, func(c rune) bool { return c == ',' || c == ':' }) {
		n, err := strconv.ParseInt(field, 10, 64)
		if err != nil || n < 0 || n > maxArrayBytes {
			n = -1
		}
		list = append(list, n)
	}
	return list
}

// ElementBytes returns the size of a type that a description names, or -1. Plain bytes have the empty type.
func ElementBytes(kind string) int64 {
	if kind == "" {
		return 1
	}
	name, _, _ := strings.Cut(kind, " ")
	n, err := strconv.ParseUint(name[min(2, len(name)):], 10, 31)
	if err != nil {
		return -1
	} else if name[1] == 'U' {
		n *= 4
	}
	return int64(n)
}

func size(element int64, shape []int64) (bytes int64, ok bool) {
	ok, bytes = element >= 0, element
	for _, extent := range shape {
		high, low := bits.Mul64(uint64(bytes), uint64(extent))
		ok, bytes = ok && extent >= 0 && high == 0 && low <= maxArrayBytes, int64(low)
	}
	return bytes, ok
}

// Describe returns the array that b is a block of.
func (b *Block) Describe() *pb.Array {
	bytes, _ := size(ElementBytes(b.Type), b.Shape)
	return &pb.Array{Name: b.Array, Type: b.Type, Floats: b.Floats, Shape: b.Shape, Fortran: b.Fortran, Bytes: bytes, Same: b.Same, Sum: b.Sum, Output: b.Output, Directory: b.Directory, Site: b.Site, Value: b.Value, Halo: b.widestHalo()}
}

// Outline describes a whole array to a rank of another layout: as a region that is the same on every rank, or as
// one with the key divided. It has no checksum.
func Outline(a *pb.Array) bundle.Region {
	var text strings.Builder
	if a.Type != "" {
		extents, order := make([]string, len(a.Shape)), "C"
		for i, extent := range a.Shape {
			extents[i] = strconv.FormatInt(extent, 10)
		}
		if a.Fortran {
			order = "F"
		}
		fmt.Fprintf(&text, "type=%s\nshape=%s\norder=%s\n", a.Type, strings.Join(extents, ","), order)
	}
	if a.Floats != "" {
		fmt.Fprintf(&text, "floats=%s\n", a.Floats)
	}
	if a.Value != "" {
		fmt.Fprintf(&text, "value=%s\n", a.Value)
	}
	if !a.Same {
		return bundle.Region{Name: a.Name, Description: text.String() + "divided=1\n"}
	}
	if a.Output {
		text.WriteString("output=1\n")
	}
	if a.Directory != "" {
		fmt.Fprintf(&text, "directory=%s\n", a.Directory)
	}
	if a.Site != "" {
		fmt.Fprintf(&text, "site=%s\n", a.Site)
	}
	return bundle.Region{Name: a.Name, Bytes: a.Bytes, Description: text.String() + "same=0\n"}
}

func (b *Block) widestHalo() (width int64) {
	for d := range b.Interior.Dims {
		width = max(width, b.Interior.Lo[d]-b.Extent.Lo[d], b.Extent.Hi[d]-b.Interior.Hi[d])
	}
	return width
}

// alike reports whether two descriptions can be of one array. Each rank has its own order,
// unless there are too many dimensions to transpose. Integers with no unit can take dates of any.
func alike(a, b *pb.Array) bool {
	ordersFit := a.Fortran == b.Fortran || len(a.Shape) <= MaxDims
	return a.Same == b.Same && a.Type == b.Type && slices.Equal(a.Shape, b.Shape) && ordersFit &&
		(unit(a) == unit(b) || !hasScale(a) || !hasScale(b)) && floatsAlike(a.Floats, b.Floats)
}

// floatsAlike lets plain values go with either kind. Releases before 0.4.0 saved quadruple precision as such.
func floatsAlike(a, b string) bool { return a == b || a == "" || b == "" }

// hasScale is false for integers, and for dates with no unit, as NumPy makes of an empty list.
func hasScale(a *pb.Array) bool { return strings.Contains(unit(a), "[") }

// unit returns NumPy's type of an array of dates or durations, which is stored as integers, and "" for any other.
func unit(a *pb.Array) string {
	_, detail, _ := strings.Cut(a.Value, ` "`)
	if kind := strings.TrimLeft(detail, "<>"); strings.HasPrefix(kind, "M8") || strings.HasPrefix(kind, "m8") {
		return strings.TrimSuffix(detail, `"`)
	}
	return ""
}

// spell says what an array is, for a message.
func spell(a *pb.Array) string {
	kind := cmp.Or(unit(a), a.Type)
	if a.Floats != "" {
		kind += " with floats=" + a.Floats
	}
	switch {
	case a.Type == "":
		return fmt.Sprintf("%d bytes that are the same on every rank", a.Bytes)
	case !a.Same:
		return fmt.Sprintf("blocks of %s in a global shape of %v", kind, a.Shape)
	case a.Fortran:
		return fmt.Sprintf("%s of shape %v in Fortran's order, the same on every rank", kind, a.Shape)
	}
	return fmt.Sprintf("%s of shape %v, the same on every rank", kind, a.Shape)
}

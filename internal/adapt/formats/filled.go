package formats

import "strings"

// defaultFills are what NetCDF puts in the cells of a float and a double until they are written. They are by nc_type.
var defaultFills = map[int64]string{5: "\x7c\xf0\x00\x00", 6: "\x47\x9e\x00\x00\x00\x00\x00\x00"}

// Variables counts those that a file has room for, and those of them that have values.
type Variables struct{ Defined, Filled int }

// CountVariables finds none in any but a classic NetCDF file. Such a file has no mark of being
// closed, so one that its writer abandoned shows only by having fewer than a whole one.
func CountVariables(path string) (variables Variables) {
	// Check says what is wrong with a file.
	_ = inspect(path, func(f file) error {
		w, classic := classicWidths(f)
		if !classic {
			return nil
		}
		records, data, err := readClassic(f, w, func(variable) {})
		if err != nil {
			return err
		}
		lacksFields := records == 0 && data.hasField
		_, _, err = readClassic(f, w, func(v variable) {
			if v.inRecords && lacksFields {
				return
			} else if variables.Defined++; v.inRecords {
				v.begin = sum(v.begin, product(max(records-1, 0), data.recordBytes))
			}
			if (!v.inRecords || records > 0) && sum(v.begin, v.bytes) <= f.Size() && !v.isUnwritten(f) {
				variables.Filled++
			}
		})
		return err
	})
	return variables
}

// isField tells a record variable from a column of a list, as of icebergs, which may be empty.
// An item of a list has a number, a vector in space, or a name.
func (v variable) isField() bool {
	const text, nameCells, vectorCells = 2, 256, 3 // text is an nc_type
	if v.kind == text {
		return v.inRecords && v.cells > nameCells
	}
	return v.inRecords && v.cells > vectorCells
}

// isUnwritten reports whether a variable ends in the library's fill value. One of the program's own also masks cells, so it must be in all.
func (v variable) isUnwritten(f file) bool {
	const cellsAtOnce = 1 << 10
	end := v.begin + v.bytes
	if fill := defaultFills[v.kind]; v.fill == "" {
		return fill != "" && f.has(end-int64(len(fill)), fill)
	}
	cells := strings.Repeat(v.fill, cellsAtOnce)
	for at := v.begin; at < end; at += int64(len(cells)) {
		if !f.has(at, cells[:min(end-at, int64(len(cells)))]) {
			return false
		}
	}
	return true
}

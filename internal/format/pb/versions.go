package pb

import (
	"slices"
	"strings"
)

// Of returns the version of a name.
func (v *Versions) Of(name string) (number int64, listed bool) {
	i, listed := slices.BinarySearchFunc(v.GetNames(), name, func(v *Version, name string) int { return strings.Compare(v.Name, name) })
	if !listed {
		return 0, false
	}
	return v.Names[i].Number, true
}

// Has reports whether a name has this version.
func (v *Versions) Has(name string, number int64) bool {
	has, listed := v.Of(name)
	return listed && has == number
}

package audit

import (
	"debug/dwarf"
	"debug/elf"
	"encoding/binary"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// maxNesting is how deep the members of a structure are named.
const maxNesting = 3

// fortran has DWARF's codes for the editions of that language.
var fortran = []int64{0x07, 0x08, 0x0e, 0x22, 0x23, 0x2d}

// declaration is what the debug information says of a symbol.
type declaration struct {
	name, scope string
	common      bool
	members     []member
}

// member's name begins with its language's separator, unless it is in a COMMON block.
type member struct {
	offset uint64
	name   string
	lock   bool
}

// unit is one compilation unit's view of the debug information.
type unit struct {
	data      *dwarf.Data
	addresses []byte // its part of .debug_addr
	separator string
}

// declarations returns them by address. Debug information only improves the search, so what cannot be read is left out.
func declarations(f *elf.File) map[uint64]declaration {
	data, err := f.DWARF()
	if err != nil {
		return nil
	}
	var addresses []byte
	if section := f.Section(".debug_addr"); section != nil {
		addresses, _ = section.Data()
	}
	all, u, scopes := map[uint64]declaration{}, unit{data: data}, []string{""}
	for r := data.Reader(); ; {
		e, err := r.Next()
		if e == nil || err != nil {
			return all
		}
		name, _ := e.Val(dwarf.AttrName).(string)
		scope := scopes[len(scopes)-1]
		switch e.Tag {
		case 0:
			scopes = scopes[:max(len(scopes)-1, 1)]
		case dwarf.TagCompileUnit:
			base, _ := e.Val(dwarf.AttrAddrBase).(int64)
			u.addresses, u.separator, scope = addresses[min(uint64(base), uint64(len(addresses))):], ".", filepath.Base(name)
			if language, _ := e.Val(dwarf.AttrLanguage).(int64); slices.Contains(fortran, language) {
				u.separator = "%"
			}
		case dwarf.TagSubprogram:
			if name != "" {
				scope = name
			}
		case dwarf.TagCommonDwarfBlock:
			// Routines may declare one block in different ways. The finest division is the most telling.
			if at, members := u.common(r, e); len(members) > len(all[at].members) {
				all[at] = declaration{common: true, members: members}
			}
			continue
		case dwarf.TagVariable:
			if at := u.address(e); at != 0 && !all[at].common {
				if first, _ := u.follow(e, dwarf.AttrSpecification); first != nil {
					e = first
				}
				name, _ = e.Val(dwarf.AttrName).(string)
				all[at] = declaration{name: name, scope: scope, members: u.members(e, maxNesting)}
			}
		}
		if e.Children {
			scopes = append(scopes, scope)
		}
	}
}

// address returns an entry's fixed address, or 0.
func (u unit) address(e *dwarf.Entry) uint64 {
	const opAddr, opAddrx = 0x03, 0xa1
	switch location, _ := e.Val(dwarf.AttrLocation).([]byte); {
	case len(location) == 1+word && location[0] == opAddr:
		return binary.NativeEndian.Uint64(location[1:])
	case len(location) > 1 && location[0] == opAddrx:
		if i, n := binary.Uvarint(location[1:]); n == len(location)-1 && i < uint64(len(u.addresses)/word) {
			return binary.NativeEndian.Uint64(u.addresses[i*word:])
		}
	}
	return 0
}

// children reads those of the entry that r has just returned.
func children(r *dwarf.Reader, parent *dwarf.Entry) (all []*dwarf.Entry) {
	for parent.Children {
		e, err := r.Next()
		if e == nil || err != nil || e.Tag == 0 {
			break
		}
		all = append(all, e)
		r.SkipChildren()
	}
	return all
}

// common returns a COMMON block's address, which is its first member's.
func (u unit) common(r *dwarf.Reader, block *dwarf.Entry) (start uint64, all []member) {
	start = math.MaxUint64
	for _, e := range children(r, block) {
		if name, ok := e.Val(dwarf.AttrName).(string); ok && u.address(e) != 0 {
			start, all = min(start, u.address(e)), append(all, member{offset: u.address(e), name: name})
		}
	}
	for i := range all {
		all[i].offset -= start
	}
	return start, all
}

// follow returns the entry that an attribute refers to, or nil, and a reader that stands after it.
func (u unit) follow(e *dwarf.Entry, attribute dwarf.Attr) (*dwarf.Entry, *dwarf.Reader) {
	offset, ok := e.Val(attribute).(dwarf.Offset)
	if !ok {
		return nil, nil
	}
	r := u.data.Reader()
	r.Seek(offset)
	e, _ = r.Next()
	return e, r
}

// lockTypes matches those whose value belongs to the threads of one run.
var lockTypes = regexp.MustCompile(`^((pthread_(mutex|cond|rwlock|spinlock|barrier)|sem|mtx|cnd|omp_(nest_)?lock)_t|(recursive_|shared_)?(timed_)?mutex|condition_variable)$`)

// isLock reports whether a variable is one, or an array of them.
func (u unit) isLock(e *dwarf.Entry) bool {
	if e, _ = u.follow(e, dwarf.AttrType); e == nil {
		return false
	}
	name, _ := e.Val(dwarf.AttrName).(string)
	return lockTypes.MatchString(name) || (e.Tag == dwarf.TagTypedef || e.Tag == dwarf.TagVolatileType || e.Tag == dwarf.TagArrayType) && u.isLock(e)
}

// members lists those of a variable's structure. A class of the standard library, whose own begin with _, stays whole.
func (u unit) members(e *dwarf.Entry, depth int) (all []member) {
	if u.isLock(e) {
		return []member{{lock: true}}
	}
	e, r := u.follow(e, dwarf.AttrType)
	for e != nil && (e.Tag == dwarf.TagTypedef || e.Tag == dwarf.TagVolatileType) {
		e, r = u.follow(e, dwarf.AttrType)
	}
	if e == nil || depth == 0 || e.Tag != dwarf.TagStructType && e.Tag != dwarf.TagClassType {
		return nil
	}
	for _, child := range children(r, e) {
		name, _ := child.Val(dwarf.AttrName).(string)
		offset, placed := child.Val(dwarf.AttrDataMemberLoc).(int64)
		if bit, ok := child.Val(dwarf.AttrDataBitOffset).(int64); ok {
			offset, placed = bit/8, true
		}
		if child.Tag != dwarf.TagMember || !placed {
			continue
		} else if name == "" || strings.HasPrefix(name, "_") {
			return nil
		}
		// Of members at one offset, the first counts.
		for _, inner := range append(u.members(child, depth-1), member{}) {
			all = append(all, member{uint64(offset) + inner.offset, u.separator + name + inner.name, inner.lock})
		}
	}
	return all
}

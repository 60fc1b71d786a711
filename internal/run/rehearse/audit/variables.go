package audit

import (
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// maxVariables stops the walk through arrays of records that hold arrays.
const maxVariables = 100_000

// variable is a static variable, a member of one, or the elements of a Fortran array that one describes.
type variable struct {
	ID     string // the same in every run and rank of a program
	Name   string
	Object string // the file that it is in, or "" for an array's elements
	Parent int    // for those, the variable that has the descriptor
	Place  span   // from the start of the object; for elements, of the descriptor in the parent
	Holes  []span // the descriptors in it
}

// runtimes matches the libraries that are not the program's own, wherever they are installed.
var runtimes = regexp.MustCompile(`^(/usr)?/lib(64)?/|/(site|dist)-packages/|/lib-dynload/|/(ld-|mca_|pmix_)[^/]*$|/lib(` +
	`c|m|dl|rt|pthread|gcc|stdc\+\+|c\+\+|gfortran|quadmath|flang|g?omp|iomp5|ifcore|[almt]san|ubsan|z|` +
	`kedge|scrf?|veloc|mpi|mpifort|mpich|mpicxx|open-pal|open-rte|mca|pmi[x2]?|hwloc|event|uc[mpst]|fabric|ibverbs|psm2|` +
	`hdf5|p?netcdff?|openblasp?|mkl|fftw3f?|cuda|cudart|curl|ssl|crypto)[-_.][^/]*$`)

// boilerplate matches the variables that compilers and MPI add to a program.
var boilerplate = regexp.MustCompile(`@|^(completed\.\d+$|_Z(T|GV|St|NSt)|_gfortran|__gcov|ompi_|mpi_fortran_|mpipriv|mpifcmb)|_MOD___(vtab|def_init)_`)

// survey lists the variables of a rank's program and of its own libraries, and says what it cannot see.
func survey(m memory, program string) (all []variable, unseen []string) {
	var paths []string
	for _, each := range m.mappings {
		if each.executable && !slices.Contains(paths, each.path) && (each.path == program || strings.Contains(each.path, ".so") && !runtimes.MatchString(each.path)) {
			paths = append(paths, each.path)
		}
	}
	for _, path := range paths {
		found, err := statics(path)
		if all = append(all, found...); err != nil {
			unseen = append(unseen, fmt.Sprintf("%s %v", filepath.Base(path), err))
		}
	}
	return withArrays(m, all), unseen
}

// statics lists the variables of one file. Its error completes a sentence about the file, and may come with a list.
func statics(path string) (all []variable, err error) {
	f, err := elf.Open(path)
	if err != nil {
		return nil, fmt.Errorf("cannot be read: %w", err)
	}
	defer f.Close()
	exported, _ := f.DynamicSymbols() // a static program has none
	symbols, err := f.Symbols()
	first := slices.IndexFunc(f.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_LOAD })
	switch {
	case slices.ContainsFunc(exported, func(s elf.Symbol) bool { return s.Name == "Py_BytesMain" }):
		return nil, errors.New("is Python, whose variables are all on the heap")
	case f.Section(".go.buildinfo") != nil:
		return nil, errors.New("is a Go program, whose variables cannot be told from its runtime's")
	case err != nil || first < 0:
		return nil, errors.New("is stripped, so its variables cannot be found; build it with -g, and do not strip it")
	}
	start := f.Progs[first].Vaddr - f.Progs[first].Off
	declared, seen := declarations(f), map[uint64]bool{}
	for _, s := range symbols {
		if !isState(f, s) || seen[s.Value] {
			continue
		}
		seen[s.Value] = true
		for _, p := range parts(s, declared[s.Value]) {
			place := span{s.Value - start + p.At, p.Bytes}
			all = append(all, variable{ID: fmt.Sprintf("%s+%x", path, place.At), Name: p.name, Object: path, Place: place})
		}
	}
	if len(declared) == 0 && len(all) > 0 {
		return all, errors.New("has no debug information; build it with -g to have the members of blocks and structures named")
	}
	return all, nil
}

// isState reports whether a symbol is a variable that the program itself can change.
func isState(f *elf.File, s elf.Symbol) bool {
	if elf.ST_TYPE(s.Info) != elf.STT_OBJECT || s.Size == 0 || int(s.Section) >= len(f.Sections) || boilerplate.MatchString(s.Name) {
		return false
	}
	section := f.Sections[s.Section]
	return section.Flags&elf.SHF_WRITE != 0 && section.Name != ".data.rel.ro" && !strings.HasPrefix(section.Name, ".kedge.")
}

// part is a named stretch of a symbol.
type part struct {
	span
	name string
	lock bool
}

// parts cuts a symbol at each of its members. Each reaches to the next, so that only locks are left out.
func parts(s elf.Symbol, d declaration) (all []part) {
	name, scope := demangle(s.Name)
	name = cmp.Or(d.name, name)
	if scope = cmp.Or(scope, d.scope); scope != "" {
		scope = " in " + scope
	}
	members := slices.SortedStableFunc(slices.Values(d.members), func(a, b member) int { return cmp.Compare(a.offset, b.offset) })
	for _, m := range slices.CompactFunc(members, func(a, b member) bool { return a.offset == b.offset }) {
		if m.offset >= s.Size {
			break
		} else if d.common {
			all = append(all, part{span{At: m.offset}, m.name + " in " + name, m.lock})
		} else {
			all = append(all, part{span{At: m.offset}, name + m.name + scope, m.lock})
		}
	}
	if len(all) == 0 || all[0].At > 0 {
		all = slices.Insert(all, 0, part{name: name + scope})
	}
	for i, end := len(all)-1, s.Size; i >= 0; i-- {
		all[i].Bytes, end = end-all[i].At, all[i].At
	}
	return slices.DeleteFunc(all, func(p part) bool { return p.lock })
}

// withArrays adds the arrays that the variables describe, each after its parent.
func withArrays(m memory, all []variable) []variable {
	places, seen := locate(m, all), map[span]bool{}
	numbers := map[int]bool{}
	for i := 0; i < len(all) && len(all) < maxVariables; i++ {
		if numbers[i] {
			continue
		}
		holes, found := m.descriptors(places[i])
		all[i].Holes = holes
		for j, d := range found {
			if d.elements.Bytes == 0 || seen[d.elements] {
				continue
			}
			name := all[i].Name
			if holes[j].At > 0 || len(holes) > 1 || all[i].Object == "" {
				name = fmt.Sprintf("the array at byte %d of %s", holes[j].At, name)
			}
			seen[d.elements], numbers[len(all)], places = true, !d.records, append(places, d.elements)
			all = append(all, variable{ID: fmt.Sprintf("%s>%x", all[i].ID, holes[j].At), Name: name, Parent: i, Place: holes[j]})
		}
	}
	return all
}

// locate says where each variable is in this run. An array that is not allocated has no bytes.
func locate(m memory, all []variable) []span {
	starts, places := m.starts(), make([]span, len(all))
	for i, v := range all {
		if start := starts[v.Object]; v.Object != "" && start != 0 {
			places[i] = span{start + v.Place.At, v.Place.Bytes}
		} else if parent := places[v.Parent]; v.Object == "" && v.Place.At+v.Place.Bytes <= parent.Bytes {
			if _, found := m.descriptors(span{parent.At + v.Place.At, v.Place.Bytes}); len(found) == 1 {
				places[i] = found[0].elements
			}
		}
	}
	return places
}

package tree

import (
	"bytes"
	"cmp"
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const mostMethods = 80

// Promoted methods count, and so do the types of tests.
func TestNoTypeHasTooManyMethods(t *testing.T) {
	counts, largest := map[string]int{}, 0
	for _, pkg := range declarations(t) {
		for _, name := range pkg.Scope().Names() {
			if named, ok := pkg.Scope().Lookup(name).(*types.TypeName); ok {
				counts[pkg.Path()+"."+name] = max(callable(named.Type(), pkg), callable(types.NewPointer(named.Type()), pkg))
			}
		}
	}
	for name, count := range counts {
		if largest = max(largest, count); count > mostMethods {
			t.Errorf("%s has %d methods, and may have %d; give one of its jobs a type of its own", name, count, mostMethods)
		}
	}
	require.Greater(t, largest, 10, "the methods were not found")
}

// callable counts the methods of a type that pkg can call.
func callable(typ types.Type, pkg *types.Package) (count int) {
	for method := range types.NewMethodSet(typ).Methods() {
		if method.Obj().Exported() || method.Obj().Pkg() == pkg {
			count++
		}
	}
	return count
}

type importer func(path string) *types.Package

func (i importer) Import(path string) (*types.Package, error) { return i(path), nil }

// declarations returns the module's packages, with their tests. It compiles nothing.
func declarations(t *testing.T) (own []*types.Package) {
	list := exec.Command("go", "list", "-deps", "-test", "-json=ImportPath,Dir,GoFiles,CgoFiles,ImportMap,Module", "./...")
	list.Dir = root
	out, err := list.Output()
	require.NoError(t, err)
	positions, known := token.NewFileSet(), map[string]*types.Package{"unsafe": types.Unsafe}
	for listing := json.NewDecoder(bytes.NewReader(out)); listing.More(); {
		var p struct {
			ImportPath, Dir   string
			GoFiles, CgoFiles []string
			ImportMap         map[string]string
			Module            struct{ Main bool }
		}
		require.NoError(t, listing.Decode(&p))
		if known[p.ImportPath] != nil || filepath.Ext(p.ImportPath) == ".test" {
			continue
		}
		var files []*ast.File
		for _, name := range append(p.GoFiles, p.CgoFiles...) {
			file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			files = append(files, file)
		}
		config := types.Config{
			IgnoreFuncBodies: true, FakeImportC: true, Error: func(error) {},
			Importer: importer(func(path string) *types.Package { return known[cmp.Or(p.ImportMap[path], path)] }),
		}
		known[p.ImportPath], err = config.Check(p.ImportPath, positions, files, nil)
		if p.Module.Main {
			require.True(t, err == nil || len(p.CgoFiles) > 0, err) // C's types are not known
			own = append(own, known[p.ImportPath])
		}
	}
	return own
}

package tree

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSupervisorReadsNoClockAndDoesNoIO(t *testing.T) {
	imports := regexp.MustCompile(`^"(cmp|errors|fmt|maps|math|os|regexp|slices|strings|sync|syscall|time|.*/(proto|pb|errcode|rankenv|ranks|floats|health|placement|waits|topology|facts|blame|ending|jobstate))"$`)
	impure := regexp.MustCompile(`^(os\.|syscall\.|jobstate\.|fmt\.(Print|Fprint|Scan)|time\.(Now|Since|Until|Sleep|After|Tick|New))`)
	values := regexp.MustCompile(`^(os\.Signal$|syscall\.SIG|jobstate\.(Finished|Stopped|OutOfNodes|GaveUp)$)`)
	for _, name := range []string{"supervisor", "facts", "blame", "ending"} {
		paths, _ := filepath.Glob(filepath.Join(root, launch, name, "*.go"))
		require.NotEmpty(t, paths)
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
			require.NoError(t, err)
			for node := range ast.Preorder(file) {
				switch n := node.(type) {
				case *ast.ImportSpec:
					require.Regexp(t, imports, n.Path.Value, path)
				case *ast.GoStmt:
					t.Errorf("%s starts a goroutine", path)
				case *ast.SelectorExpr:
					if x, ok := n.X.(*ast.Ident); ok {
						used := x.Name + "." + n.Sel.Name
						require.False(t, impure.MatchString(used) && !values.MatchString(used), "%s uses %s", path, used)
					}
				}
			}
		}
	}
}

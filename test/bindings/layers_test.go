package bindings_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

// tsort fails, and names the files, if they call each other in a circle.
func TestTheCoreIsInLayers(t *testing.T) {
	testenv.Prefix(t)
	sources, err := filepath.Glob(testenv.Path("client", "c", "*.c"))
	require.NoError(t, err)
	definer, users := map[string]string{}, map[string][]string{}
	for _, source := range sources {
		name := strings.TrimSuffix(filepath.Base(source), ".c")
		for line := range strings.Lines(testenv.Output(t, testenv.Command(t, "nm", "-gP", testenv.Path("build", "obj", "client", "c", name+".o")))) {
			if fields := strings.Fields(line); fields[1] == "U" {
				users[fields[0]] = append(users[fields[0]], name)
			} else {
				definer[fields[0]] = name
			}
		}
	}
	var calls strings.Builder
	for symbol, callee := range definer {
		for _, caller := range users[symbol] {
			calls.WriteString(caller + " " + callee + "\n")
		}
	}
	tsort := testenv.Command(t, "tsort")
	tsort.Stdin = strings.NewReader(calls.String())
	require.Len(t, strings.Fields(testenv.Output(t, tsort)), len(sources))
}

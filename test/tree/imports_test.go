// Package tree checks the repository itself: who imports whom, and where its pages link.
package tree

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const root = "../.."

const leader = "internal/control/coordinator/"

// leaderLayers are the leader's packages, each of which may import only those before it.
var leaderLayers = strings.Fields("term fleet roles copies confirm runs tasks inspect storework attempts triage restores collect summaries repair leave keepers recall timekeeper handover storelog orders status commands")

const launch = "internal/launch/"

// launchLayers are the same for the packages that start a job.
var launchLayers = strings.Fields("waits facts ending supervisor process mpi slurm")

// directories are all those under internal, in the same kind of order.
var directories = strings.Fields("base store format control node launch adapt ops run lab")

func TestEachDirectoryHasItsPlaceInTheOrder(t *testing.T) {
	found, err := filepath.Glob(filepath.Join(root, "internal/*"))
	require.NoError(t, err)
	for i := range found {
		found[i] = filepath.Base(found[i])
	}
	require.ElementsMatch(t, directories, found)
}

func TestEachOfTheLeadersPackagesHasALayer(t *testing.T) {
	files, err := filepath.Glob(filepath.Join(root, leader, "*/*.go"))
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		require.Contains(t, leaderLayers, filepath.Base(filepath.Dir(file)))
	}
}

// Each rule holds for imports at any depth. Tests may import what they like.
func TestImportsFollowTheLayers(t *testing.T) {
	type rule struct{ packages, banned, reason string }
	rules := []rule{
		{`^(client|reader|examples)\b`, `^internal/lab/`, "the product must not depend on its laboratory"},
		{`^reader\b`, `^internal/(node|control)/`, "reading a checkpoint must need no running service"},
		{`^internal/base\b`, `^(client|reader)\b`, "all else is built on base"},
		{`^internal/control/catalog\b`, `^internal/control/`, "the catalog must be the same on every voter"},
		{`^internal/run/(reach|windup|guard|script)$`, `^internal/run$`, "the launcher runs in another process"},
	}
	for dir, layers := range map[string][]string{leader: leaderLayers, launch: launchLayers} {
		for i, name := range layers[:len(layers)-1] {
			rules = append(rules, rule{"^" + dir + name + "$", "^" + dir + "(" + strings.Join(layers[i+1:], "|") + ")$", "that is a higher layer"})
		}
	}
	for i, name := range directories[:len(directories)-1] {
		later := strings.Join(directories[i+1:], "|")
		rules = append(rules, rule{`^internal/` + name + `\b`, `^internal/(` + later + `)\b`, "that is a later directory"})
	}
	list := exec.Command("go", "list", "-f", `{{.Module.Path}} {{.ImportPath}} {{join .Deps " "}}`, "./...")
	list.Dir = root
	out, err := list.Output()
	require.NoError(t, err)
	for _, rule := range rules {
		packages, banned, checked := regexp.MustCompile(rule.packages), regexp.MustCompile(rule.banned), 0
		for line := range strings.Lines(string(out)) {
			module, rest, _ := strings.Cut(line, " ")
			paths := strings.Fields(strings.ReplaceAll(rest, module+"/", ""))
			if !packages.MatchString(paths[0]) {
				continue
			}
			checked++
			for _, imported := range paths[1:] {
				if banned.MatchString(imported) {
					t.Errorf("%s imports %s, but %s", paths[0], imported, rule.reason)
					break
				}
			}
		}
		require.NotZero(t, checked, "no package matches %s", rule.packages)
	}
}

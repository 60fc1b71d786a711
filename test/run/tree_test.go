package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

func TestEveryScriptIsInTheJournal(t *testing.T) {
	accounts, err := filepath.Glob(testenv.Path("journal", "bugs", "*.md"))
	require.NoError(t, err)
	var journal strings.Builder
	for _, account := range accounts {
		journal.WriteString(filepath.Base(account) + read(t, account))
	}
	for _, s := range all(t) {
		if !strings.Contains(journal.String(), strings.TrimSuffix(filepath.Base(s.path), ".sh")) {
			t.Errorf("no file of journal/bugs names %s", s.path)
		}
	}
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	var open, listed []string
	for _, s := range all(t) {
		if s.open {
			open = append(open, strings.TrimSuffix(filepath.Base(s.path), ".sh"))
		}
	}
	_, section, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, lastCell := range regexp.MustCompile(`(?m)\| ([a-z][a-z0-9, -]*) \|$`).FindAllStringSubmatch(section, -1) {
		listed = append(listed, strings.Split(lastCell[1], ", ")...)
	}
	require.ElementsMatch(t, open, listed)
}

func all(t *testing.T) []script {
	t.Chdir(testenv.Path())
	scripts, err := find("test/e2e", "test/privileged", "test/upgrade")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	return scripts
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

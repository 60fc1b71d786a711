package bugs

import (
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
	for _, name := range scripts(t) {
		if !strings.Contains(journal.String(), filepath.Base(name)) {
			t.Errorf("no file of journal/bugs names %s", name)
		}
	}
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	open, err := filepath.Glob("*/*.open")
	require.NoError(t, err)
	var listed []string
	for _, link := range regexp.MustCompile(`\(test/bugs/([^)]+)\.sh\)`).FindAllStringSubmatch(read(t, testenv.Path("README.md")), -1) {
		listed = append(listed, link[1]+".open")
	}
	require.ElementsMatch(t, open, listed)
}

package tree

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/vfs"
)

// coreParts has each directory of the C core, and those that it may use.
var coreParts = map[string][]string{
	"base":     {},
	"snapshot": {"base"},
	"session":  {"base", "snapshot"},
	"memo":     {"base", "snapshot", "session"},
	"regions":  {"base", "snapshot"},
	"outputs":  {"base", "snapshot", "session", "regions"},
	"calls":    {"base", "snapshot", "session", "memo", "regions", "outputs"},
}

func coreFiles(t *testing.T, pattern string) []string {
	dir, err := vfs.Abs(filepath.Join(root, "client/c"))
	require.NoError(t, err)
	files, err := filepath.Glob(filepath.Join(dir, pattern))
	require.NoError(t, err)
	return files
}

func partOf(file string) string { return filepath.Base(filepath.Dir(file)) }

func TestTheCoresIncludesRunOneWay(t *testing.T) {
	require.Empty(t, coreFiles(t, "*.c"), "each source belongs to a part")
	shared, files := coreFiles(t, "*.h"), coreFiles(t, "*/*")
	require.NotEmpty(t, files)
	include := regexp.MustCompile(`#include "(.*)"`)
	for _, file := range append(files, shared...) {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		for _, line := range include.FindAllStringSubmatch(string(text), -1) {
			header := filepath.Join(filepath.Dir(file), line[1])
			if part := partOf(header); part != partOf(file) && part != "c" {
				require.Contains(t, coreParts[partOf(file)], part, "%s: %s", file, line[0])
				require.True(t, part == "base" || filepath.Base(header) == part+".h", "%s includes the private %s", file, line[1])
			}
		}
	}
}

// Includes do not show a call to a function of kedge.h.
func TestTheCoresSymbolsRunOneWay(t *testing.T) {
	definedIn, usedBy := map[string]string{}, map[string][]string{}
	for part := range coreParts {
		for _, symbol := range symbolsOf(t, coreFiles(t, part+"/*.c")) {
			if symbol.Section == elf.SHN_UNDEF {
				usedBy[part] = append(usedBy[part], symbol.Name)
			} else if elf.ST_BIND(symbol.Info) == elf.STB_GLOBAL {
				definedIn[symbol.Name] = part
			}
		}
	}
	require.Equal(t, "calls", definedIn["kedge_checkpoint"])
	for part, symbols := range usedBy {
		for _, symbol := range symbols {
			if other, found := definedIn[symbol]; found {
				require.Contains(t, coreParts[part], other, "%s uses %s", part, symbol)
			}
		}
	}
}

// symbolsOf links sources into one object.
func symbolsOf(t *testing.T, sources []string) []elf.Symbol {
	path := filepath.Join(t.TempDir(), "part.o")
	out, err := exec.Command("cc", append([]string{"-r", "-nostdlib", "-o", path}, sources...)...).CombinedOutput()
	require.NoError(t, err, "%s", out)
	object, err := elf.Open(path)
	require.NoError(t, err)
	defer object.Close()
	symbols, err := object.Symbols()
	require.NoError(t, err)
	return symbols
}

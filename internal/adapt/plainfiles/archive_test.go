package plainfiles

import (
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAnyRegionNameIsOneFileName(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringMatching(`[./%2EFa +]{1,6}`).Draw(t, "name")
		file := regionFile(name)
		require.Equal(t, "dir", filepath.Dir(filepath.Join("dir", file)))
		back, err := url.PathUnescape(file)
		require.NoError(t, err)
		require.Equal(t, name, back)
	})
}

func TestNamesFromACheckpointStayInside(t *testing.T) {
	for _, name := range []string{"", "/x", "../x", "a/../../x"} {
		_, err := inside("out", name)
		require.Error(t, err, name)
	}
	outside := t.TempDir()
	through := tree{formatVersion, []entry{
		{Path: []byte("link"), Mode: fs.ModeSymlink, Target: []byte(outside)},
		{Path: []byte("link/made"), Mode: fs.ModeDir},
	}}
	require.Error(t, through.apply(t.TempDir(), t.TempDir()))
	require.NoDirExists(t, filepath.Join(outside, "made"))
}

func TestRanksAreCountedOnlyWithoutGaps(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "run [a]")
	for _, name := range []string{"r.00", "r.01", "r.02", "r.02.meta", "gap0", "gap2"} {
		require.NoError(t, create(anywhere{}, filepath.Join(dir, name), func(*os.File) error { return nil }))
	}
	n, err := pattern{path: dir + "/./r.%02d"}.count(0)
	require.NoError(t, err)
	require.Equal(t, 3, n)
	for path, want := range map[string]string{"gap%d": "gap1 is missing", "none%d": "no file matches"} {
		_, err = pattern{path: dir + "/" + path}.count(0)
		require.ErrorContains(t, err, want)
	}
	_, err = pattern{path: dir + "/r.%02d"}.count(1)
	require.ErrorContains(t, err, "below --first")
}

func TestAFileThatGrowsIsNotCopied(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/a", []byte("longer"), 0o600))
	require.ErrorContains(t, copyFile(anywhere{}, dir+"/b", dir+"/a", 4), "changed while")
}

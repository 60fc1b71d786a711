package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/base/vfs/powercut"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/storetest"
)

// While a call runs, a key holds its old value or its new one, whole. Once the call has returned, only the new.
func TestPowerCutAtEveryOperation(t *testing.T) {
	const home, absent = "/new/store", "absent"
	for _, system := range []powercut.FileSystem{powercut.POSIX, powercut.Lustre} {
		t.Run(string(system), func(t *testing.T) {
			ctx := t.Context()
			allowed := map[string][]string{"a/b/file": {absent}, "log/1": {absent}, "log/2": {absent}, "c/d/1.bundle": {absent}, "c/d/2.bundle": {absent}}
			disk := powercut.Watch(t, system, func(root string) error {
				for key, values := range allowed {
					got, err := store.NewDirectory(root+home).Get(ctx, key)
					if errors.Is(err, fs.ErrNotExist) {
						got = []byte(absent)
					}
					if !slices.Contains(values, string(got)) {
						return fmt.Errorf("%s holds %.10q (%d bytes), and not one of %.10q", key, got, len(got), values)
					}
				}
				return nil
			})
			change := func(key, value string, call func() error) {
				allowed[key] = append(allowed[key], value)
				require.NoError(t, call())
				if value != absent || system == powercut.POSIX {
					allowed[key] = []string{value}
				}
				disk.Cut()
			}
			s := store.NewDirectory(disk.Root + home)
			for _, value := range []string{"small", strings.Repeat("direct", store.BlockBytes/5), "again"} {
				change("a/b/file", value, func() error { return s.Put(ctx, "a/b/file", strings.NewReader(value)) })
			}
			change("log/1", "mine", func() error { return s.Create(ctx, "log/1", []byte("mine")) })
			change("a/b/file", absent, func() error { return s.Delete(ctx, "a/b/file") })

			// One writer makes a directory, and dies before it has synced anything. The next must, and the third then need not.
			require.NoError(t, os.MkdirAll(disk.Root+home+"/c/d", 0o700))
			require.NoError(t, os.WriteFile(disk.Root+home+"/c/d/"+store.UnfinishedPrefix+"x", nil, 0o600))
			for _, key := range []string{"c/d/1.bundle", "c/d/2.bundle"} {
				change(key, string(storetest.Noise(77)), func() error { return storetest.PourNoise(t, s, key, 77) })
			}

			// The winner of a Create dies before it has synced the name, and the loser acts on its file.
			change("log/2", "theirs", func() error {
				temp := disk.Root + home + "/log/" + store.UnfinishedPrefix + "x"
				require.NoError(t, errors.Join(os.WriteFile(temp, []byte("theirs"), 0o600), vfs.Sync(temp), vfs.Link(temp, disk.Root+home+"/log/2")))
				require.ErrorIs(t, s.Create(ctx, "log/2", []byte("mine")), fs.ErrExist)
				return nil
			})
			// By now, Lustre has kept the deletion too.
			allowed["a/b/file"] = []string{absent}
			disk.Cut()
		})
	}
}

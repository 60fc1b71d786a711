package medium

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMissingFileSystemAboveAPathCountsAsUnmounted(t *testing.T) {
	const table = "#old /home nfs\n\nUUID=1 / ext4\n/swap none swap\nmgs:/fs /lustre/ lustre noauto\nhost:/a /big\\040disk nfs\n"
	for _, c := range []struct{ path, mounted, want string }{
		{"/lustre/me/store", "/", "/lustre"},
		{"/lustre", "/", "/lustre"},
		{"/big disk/store", "/", "/big disk"},
		{"/lustre/me/store", "/lustre", ""},
		{"/lustre/me/store", "/lustre/me", ""}, // as a container binds it
		{"/lustre/me/store", "", ""},           // as in a chroot
		{"/lustre2/store", "/", ""},
		{"/home/store", "/", ""},
	} {
		require.Equal(t, c.want, unmounted(table, c.path, c.mounted), c)
	}
}

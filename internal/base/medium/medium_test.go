package medium

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	if dir := os.Getenv("MEDIUM_CHECK"); dir != "" {
		fmt.Print(Check(dir))
		return
	}
	os.Exit(m.Run())
}

// Each script mounts something on "the dir", in a mount namespace that ends with it.
func TestRealMounts(t *testing.T) {
	const (
		memory  = `mount -t tmpfs none under && `
		overlay = `mkdir under/up under/work && mount -t overlay none -o "lowerdir=$PWD/image,upperdir=$PWD/under/up,workdir=$PWD/under/work$also" "the dir"`
		loop    = `truncate -s 16M under/file && mkfs.ext4 -q under/file && mount -o loop under/file `
		vouch   = ` && export KEDGE_LOOP_IS_DISK=1`
		hide    = ` && mount -t ramfs none under`
	)
	self, err := os.Executable()
	require.NoError(t, err)
	for name, c := range map[string]struct{ script, want string }{
		"a disk":                        {`true`, ""},
		"tmpfs":                         {`mount -t tmpfs none "the dir"`, "tmpfs"},
		"an unknown type":               {`mount -t mqueue none "the dir"`, string(unproven)},
		"one named after a disk":        {`mount -t mqueue "$(findmnt -no SOURCE -T .)" "the dir"`, string(unproven)},
		"one that is vouched for":       {`mount -t mqueue none "the dir"` + vouch, ""},
		"tmpfs that is vouched for":     {`mount -t tmpfs none "the dir"` + vouch, "tmpfs"},
		"an overlay on a disk":          {overlay, ""},
		"a container's overlay":         {overlay + hide, ""},
		"an overlay in memory":          {memory + overlay, "overlay"},
		"a stateless node's overlay":    {memory + overlay + ` && umount -l under`, "overlay"},
		"a volatile overlay":            {`also=,volatile && ` + overlay, "volatile"},
		"a loop device on a disk":       {loop + `"the dir"`, ""},
		"a loop device in memory":       {memory + loop + `"the dir" && rm under/file`, "tmpfs"},
		"one in hidden memory":          {memory + loop + `"the dir" && umount -l under`, "out of view"},
		"one that the user vouches for": {loop + `"the dir" && rm under/file` + vouch, ""},
		"an overlay on one that is too": {memory + loop + `image && mkdir image/up image/work && mount -t overlay none -o "lowerdir=$PWD/under,upperdir=$PWD/image/up,workdir=$PWD/image/work" "the dir"`, "tmpfs"},
	} {
		t.Run(name, func(t *testing.T) {
			dir, err := os.MkdirTemp("/var/tmp", "kedge-test-")
			require.NoError(t, err)
			defer os.RemoveAll(dir)
			cmd := exec.Command("unshare", "--mount", "sh", "-c", `mkdir image under "the dir" && `+c.script+` && touch mounted && MEDIUM_CHECK="the dir" "$0"`, self)
			cmd.Dir = dir
			out, err := cmd.CombinedOutput()
			if _, failed := os.Stat(dir + "/mounted"); failed != nil {
				t.Skipf("cannot mount here: %s", out)
			}
			require.NoError(t, err, string(out))
			require.Contains(t, string(out), c.want)
			require.Equal(t, c.want == "", len(out) == 0, string(out))
			require.Equal(t, c.want != "" && c.want != "out of view" && c.want != string(unproven), Flaw(out).InMemory(), string(out))
		})
	}
}

func TestAHiddenLayerIsOnADiskOnlyIfNoMemoryIsLargeEnough(t *testing.T) {
	sys := t.TempDir()
	require.Equal(t, unproven, ofHidden(sys, 1, maxLayers))
	for device, sectors := range map[string]string{"zram0": "100\n", "sda": "1000\n"} {
		require.NoError(t, os.Mkdir(filepath.Join(sys, device), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(sys, device, "size"), []byte(sectors), 0o600))
	}
	require.Equal(t, unproven, ofHidden(sys, 100*512, maxLayers))
	require.Empty(t, ofHidden(sys, 101*512, maxLayers))
}

func TestOnlyADiskMapsExtents(t *testing.T) {
	require.True(t, mapsExtents("/var/tmp"))
	require.False(t, mapsExtents("/dev/shm"))
}

func TestAVolumeWithAPartInMemory(t *testing.T) {
	for part, want := range map[string]Flaw{"zram0": "in memory (/dev/zram0)", "ram1/ram1p2": "in memory (/dev/ram1)", "nvme0n1/nvme0n1p2": ""} {
		sys := t.TempDir()
		for _, dir := range []string{"dm-0/slaves", "sda", part} {
			require.NoError(t, os.MkdirAll(filepath.Join(sys, dir), 0o700))
		}
		if filepath.Dir(part) != "." {
			require.NoError(t, os.WriteFile(filepath.Join(sys, part, "partition"), []byte("2\n"), 0o600))
		}
		for _, slave := range []string{"sda", part} {
			require.NoError(t, os.Symlink("../../"+slave, filepath.Join(sys, "dm-0/slaves", filepath.Base(slave))))
		}
		require.Equal(t, want, ofDevice(sys+"/dm-0", maxLayers))
	}
}

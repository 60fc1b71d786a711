package rights

import (
	"encoding/binary"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// readerACL lets the owner write, and one more user read.
func readerACL(user, owners int) []byte {
	acl := binary.LittleEndian.AppendUint32(nil, 2)
	for _, e := range [][3]int{{0x01, owners, -1}, {0x02, 4, user}, {0x04, 0, -1}, {0x10, 4, -1}, {0x20, 0, -1}} {
		acl = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(acl, uint32(e[0]|e[1]<<16)), uint32(e[2]))
	}
	return acl
}

// Each file is made in a directory whose default ACL would let another user read it.
func TestACopyIsOpenToNobodyNew(t *testing.T) {
	me, group, acl := os.Geteuid(), os.Getegid(), readerACL(os.Geteuid(), 6)
	for name, c := range map[string]struct {
		holders    *Holders
		mode, want fs.FileMode
		acl        []byte
	}{
		"its own group":        {&Holders{Reader: me, Group: group}, 0o640, 0o640, nil},
		"an unknown group":     {nil, 0o640, 0o600, nil},
		"open to all":          {nil, 0o664, 0o644, nil},
		"closed to one group":  {nil, 0o604, 0o600, nil},
		"an ACL":               {&Holders{Reader: me, Group: group, ACL: acl}, 0o640, 0o640, acl},
		"another user's ACL":   {&Holders{Reader: me + 1, Group: group, ACL: acl}, 0o644, 0o600, nil},
		"another user's group": {&Holders{Reader: me + 1, Group: group}, fs.ModeSetgid | 0o750, 0o700, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			require.NoError(t, unix.Setxattr(".", defaultACL, readerACL(me, 7), 0))
			root, err := os.OpenRoot(".")
			require.NoError(t, err)
			defer root.Close()
			f, err := Create(root, "sub/file")
			require.NoError(t, err)
			require.NoError(t, f.Close())
			_, err = Create(root, "sub/file")
			require.ErrorIs(t, err, fs.ErrExist)

			require.NoError(t, Grant(root, "sub/file", c.mode, c.holders))
			info, err := os.Stat("sub/file")
			require.NoError(t, err)
			require.Equal(t, c.want, info.Mode())
			now, err := Of("sub/file", info)
			require.NoError(t, err)
			require.Equal(t, c.acl, now.ACL)
		})
	}
}

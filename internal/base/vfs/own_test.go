package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
)

// open returns a directory that is like /tmp, and that all users can reach.
func open(t *testing.T) string {
	dir, err := os.MkdirTemp("/var/tmp", "kedge-own-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	require.NoError(t, os.Chmod(dir, os.ModeSticky|0o777))
	return dir
}

func made(t *testing.T, mode os.FileMode, elem ...string) string {
	dir := filepath.Join(elem...)
	require.NoError(t, os.Mkdir(dir, 0o700))
	require.NoError(t, os.Chmod(dir, mode))
	return dir
}

func denied(t *testing.T, err error, text string) {
	t.Helper()
	require.Equal(t, errcode.Denied, errcode.CodeOf(err), err)
	require.ErrorContains(t, err, text)
}

func TestWhatIsPrivateIsClosedToOthersAndIsNoLink(t *testing.T) {
	top := open(t)
	closed := made(t, 0o700, top, "closed")
	require.NoError(t, CheckOwn(closed, Private))
	denied(t, CheckOwn(made(t, 0o755, top, "readable"), Private), "chmod 700")
	for _, dir := range []string{closed, top} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, "secret"), nil, 0o600))
		require.NoError(t, os.Chmod(filepath.Join(dir, "secret"), 0o644))
	}
	require.NoError(t, CheckOwn(filepath.Join(closed, "secret"), Private))
	denied(t, CheckOwn(filepath.Join(top, "secret"), Private), "chmod 600")

	link := filepath.Join(top, "link")
	require.NoError(t, os.Symlink("closed", link))
	denied(t, CheckOwn(link, Private), "symbolic link")
	require.NoError(t, CheckOwn(link, Shared))
}

func TestOthersCannotReplaceWhatIsInASharedDirectory(t *testing.T) {
	dir := made(t, 0o775, open(t), "by umask 002")
	require.NoError(t, CheckOwn(dir, Shared))
	info, err := os.Stat(dir)
	require.NoError(t, err)
	require.Equal(t, os.ModeDir|os.ModeSticky|0o775, info.Mode())
}

func TestANameThatAStrangerTookIsRefused(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, to give a directory to another user")
	}
	const stranger = 61802
	top := open(t)
	taken := made(t, 0o777, top, "taken")
	require.NoError(t, os.Chown(taken, stranger, stranger))
	denied(t, MakeOwnDir(taken, Shared), taken)
	denied(t, MakeOwnDir(filepath.Join(taken, "mine"), Private), taken+" belongs")
	require.NoError(t, CheckOwn(taken, Shared, stranger))

	link := filepath.Join(top, "link")
	require.NoError(t, os.Symlink("taken/mine", link))
	denied(t, CheckOwn(link, Shared), taken+" belongs")

	planted := filepath.Join(top, "planted")
	require.NoError(t, os.Symlink(made(t, 0o700, top, "mine"), planted))
	require.NoError(t, os.Lchown(planted, stranger, stranger))
	denied(t, CheckOwn(planted, Shared), planted)

	project := made(t, 0o775, made(t, 0o755, top, "projects"), "ocean")
	require.NoError(t, os.Chown(project, stranger, stranger))
	denied(t, CheckOwn(project, Shared), project)
	require.NoError(t, MakeOwnDir(filepath.Join(project, "mine"), Private))
}

func TestALinkMayLeadUpFromAnotherLink(t *testing.T) {
	top := open(t)
	campaign := made(t, 0o700, top, "campaign")
	made(t, 0o700, campaign, "run")
	made(t, 0o700, campaign, "store")
	require.NoError(t, os.Symlink("campaign/run/", filepath.Join(top, "current")))
	require.NoError(t, os.Symlink("./current/../store", filepath.Join(top, "checkpoints")))
	require.NoError(t, CheckOwn(filepath.Join(top, "checkpoints"), Shared))
}

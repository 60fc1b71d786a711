package watched

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOlderOutputThatAnotherProcessReadsAfterASetMayBePacked(t *testing.T) {
	t.Chdir(t.TempDir())
	m, err := Patterns{Restart: []string{"r.{step}"}, Output: []string{"*.txt={step} "}}.compile()
	require.NoError(t, err)
	p := hearPackers(m, nil)
	if p == nil {
		t.Skip("this system has no fanotify for users")
	}
	defer p.close()
	// One shell does it all, since the kernel may merge a process's events.
	require.NoError(t, exec.Command("sh", "-ec", `
		for name in packed early own replaced; do echo 1 row >$name.txt; done
		read row <early.txt
		echo state >r.1
		read row <packed.txt
		read row <replaced.txt; rm replaced.txt; echo 2 row >replaced.txt
		echo 2 row >later.txt; read row <later.txt
		echo state >r.2`).Run())
	_, err = os.ReadFile("own.txt")
	require.NoError(t, err)
	require.Equal(t, []string{"packed.txt"}, p.readSince(byStep.key("1")))
	require.Empty(t, p.readSince(byStep.key("2")))
}

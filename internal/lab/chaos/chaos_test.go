package chaos

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

// The quick share of the scenarios, with the race detector in every agent and rank.
func TestQuickScenarios(t *testing.T) {
	testenv.Need(t, "iproute2")
	testenv.Unshare(t)
	kedge := filepath.Join(t.TempDir(), "kedge")
	testenv.Output(t, testenv.Command(t, "go", "build", "-race", "-o", kedge, testenv.Path("cmd", "kedge")))
	t.Log(testenv.Output(t, testenv.Command(t, kedge, "chaos", "run", "--seed", "1", "tour", "unsent", "strangers")))
}

// A wrong byte in a restore must show in the final digest, however many steps later.
func TestModelCarriesAnErrorToTheEnd(t *testing.T) {
	for _, smooth := range []bool{false, true} {
		after := func(spoil func(*model)) string {
			m, err := newModel(3, 5000, smooth)
			require.NoError(t, err)
			defer m.close()
			spoil(m)
			for step := range int64(1000) {
				m.advance(step)
			}
			return m.state()
		}
		want := after(func(*model) {})
		require.Equal(t, want, after(func(m *model) { m.sign("another run") }))
		for _, at := range []int{0, 1, 7, 4999} {
			require.NotEqual(t, want, after(func(m *model) { m.field[at] ^= 0x80 }))
		}
		require.NotEqual(t, want, after(func(m *model) { m.halo[0] ^= 1 }))
	}
}

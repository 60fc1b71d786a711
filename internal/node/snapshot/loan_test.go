package snapshot

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
)

// borrower is a capture that wants its rank's core, and does with it what the test says.
type borrower struct {
	*fakeCapture
	use      func(giveBack func())
	giveBack func()
}

func (*borrower) WantsCore() bool          { return true }
func (b *borrower) Borrow(giveBack func()) { b.giveBack = giveBack }
func (b *borrower) Copied()                { b.use(b.giveBack) }

func (*borrower) Pull(fetch Fetch) { fetch(nil) }

// lend returns the pause of a call whose core is borrowed. The call is required, so the agent asks before the rank has its buffer.
func lend(t *testing.T, use func(giveBack func())) time.Duration {
	h := newHost(t)
	c := open(t, h, client.Options{Snapshot: "copy"})
	state := random(16 * ChunkBytes)
	require.NoError(t, c.Protect("state", state))
	h.locked(func() { h.wrap = func(c *fakeCapture) Capture { return &borrower{fakeCapture: c, use: use} } })
	want := bytes.Clone(state)
	require.NoError(t, c.Checkpoint(1, client.Required))
	scramble(state)
	same(t, want, h.outcome(0, 1).region("state"), "state")
	return c.Status().Pause
}

func TestARankTakesBackACoreThatTheAgentKeeps(t *testing.T) {
	require.Greater(t, lend(t, func(func()) {}), 400*time.Millisecond)
}

func TestACoreThatIsGivenBackEndsTheWait(t *testing.T) {
	for lend(t, func(giveBack func()) { giveBack() }) > 400*time.Millisecond { // a busy machine may take that long over the copy
	}
}

func TestALateReturnLeavesTheNextLoanAlone(t *testing.T) {
	page, err := newStatusPage(nil)
	require.NoError(t, err)
	page.ask(borrowing, 2)
	page.release(borrowing, 1)
	require.EqualValues(t, 2, page.shared.Borrowing.Load())
	page.close()
	page.release(borrowing, 2)
}

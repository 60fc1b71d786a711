package tier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func keepMemo(t *testing.T, p *Pool, bytes int64, own bool) *Memo {
	m, err := p.Memos.New()
	require.NoError(t, err)
	m.SetOwn(own)
	require.NoError(t, m.Grow(bytes))
	_, err = m.WriteAt([]byte("weights"), 0)
	require.NoError(t, err)
	require.NoError(t, m.Seal(bytes))
	return m
}

func heldBytes(m *Memo) int64 {
	bytes, _ := m.Held()
	return bytes
}

func TestMemosGiveWayToBuffersAndStayUnderTheCap(t *testing.T) {
	p := NewPool(1<<30, func() {})
	defer p.Close()
	p.reconsider(func() { p.capacity = p.aside() + 40<<20 })
	obtainable := p.Obtainable()
	own, partners := keepMemo(t, p, 12<<20, true), keepMemo(t, p, 12<<20, false)
	require.Equal(t, obtainable, p.Obtainable())

	more, err := p.Memos.New()
	require.NoError(t, err)
	require.ErrorIs(t, more.Grow(20<<20), ErrFull)

	reader, err := own.Open()
	require.NoError(t, err)
	defer reader.Close()
	first, err := p.Take(0, 20<<20)
	require.NoError(t, err)
	defer first.Release()
	require.Zero(t, heldBytes(partners))
	require.EqualValues(t, 12<<20, heldBytes(own))

	second, err := p.Take(1, 20<<20)
	require.NoError(t, err)
	defer second.Release()
	require.Zero(t, heldBytes(own))
	text := make([]byte, 7)
	_, err = reader.ReadAt(text, 0)
	require.NoError(t, err)
	require.Equal(t, "weights", string(text), "a rank that has verified its memo keeps it")
}

func TestADroppedDraftTakesNoMorePages(t *testing.T) {
	p := NewPool(1<<30, func() {})
	defer p.Close()
	m, err := p.Memos.New()
	require.NoError(t, err)
	require.NoError(t, m.Grow(1<<20))
	writer, err := m.Open()
	require.NoError(t, err)
	defer writer.Close()
	m.Drop()
	_, err = writer.WriteAt([]byte("late"), 0)
	require.Error(t, err)
	require.ErrorIs(t, m.Seal(4), ErrMemoGone)
	require.Zero(t, p.Memos.room+p.Memos.touched)
}

func TestMemosGoWhenTheRanksGrow(t *testing.T) {
	p := NewPool(1<<30, func() {})
	defer p.Close()
	system := Memory{Limit: 800 << 20, Free: 200 << 20}
	p.budget.read = func() Memory { return system }
	_, _ = p.review()
	m := keepMemo(t, p, 20<<20, true)
	_, _ = p.review()
	require.NotZero(t, heldBytes(m))
	system.Free = 90 << 20
	_, shortage := p.review()
	require.Nil(t, shortage)
	require.Zero(t, heldBytes(m))
}

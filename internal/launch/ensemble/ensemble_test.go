package ensemble

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/store"
)

// memory is a place in which a share of the creates fail, half of them after they took effect.
type memory struct {
	store.Store
	files   sync.Map
	failing float64
}

var errAway = errors.New("the place is away")

func (m *memory) Create(_ context.Context, key string, data []byte) error {
	runtime.Gosched()
	luck := rand.Float64()
	if luck < m.failing/2 {
		return errAway
	} else if _, taken := m.files.LoadOrStore(key, data); taken {
		return fs.ErrExist
	} else if luck < m.failing {
		return errAway
	}
	return nil
}

func (m *memory) Put(_ context.Context, key string, body io.Reader) error {
	data, err := io.ReadAll(body)
	m.files.Store(key, data)
	return err
}

func (m *memory) Get(_ context.Context, key string) ([]byte, error) {
	if data, ok := m.files.Load(key); ok {
		return data.([]byte), nil
	}
	return nil, fs.ErrNotExist
}

func (m *memory) List(_ context.Context, dir string) (names []string, _ error) {
	for key := range m.files.Range {
		if name, ok := strings.CutPrefix(key.(string), dir); ok {
			names = append(names, name)
		}
	}
	return names, nil
}

// world is an allocation. A node's domain is its first letter, and those of the domain x do not answer.
type world struct {
	*testing.T
	place      *memory
	allocation string
	terms      Terms
}

func newWorld(t *testing.T, hosts string, spares int) *world {
	return &world{t, new(memory), "first", Terms{Hosts: strings.Fields(hosts), Spares: spares}}
}

func (w *world) survey(context.Context) map[string]string {
	domains := map[string]string{}
	for _, node := range w.terms.Hosts {
		domains[node] = strings.Trim(node[:1], "x")
	}
	return domains
}

func (w *world) member(name string) *Member {
	m, err := New(w.place, w.allocation, name)
	require.NoError(w, err)
	return m
}

func (w *world) join(name string, size int) (*Member, []string) {
	m := w.member(name)
	nodes, err := m.Join(w.Context(), w.terms, size, w.survey)
	require.NoError(w, err)
	return m, nodes
}

func (w *world) claim(m *Member, total int, unfit ...string) []string {
	nodes, err := m.Claim(w.Context(), Need{Total: total, Unfit: unfit})
	require.NoError(w, err)
	return nodes
}

func TestAMemberSpansDomains(t *testing.T) {
	for hosts, want := range map[string]string{
		"a1 a2 a3 b1 b2 b3":    "a1 a2 b1 b2",
		"a1 a2 a3 b1 b2 c1":    "a1 b1 c1",
		"a1 b1 b2 b3 c1 c2 c3": "b1 c1",
		"a1 a2 a3 a4 b1":       "a1 a2 a3 b1",
		"a1 a2 b1 b2 c1 c2":    "a1 a2 b1 c1",
		"x1 a1 a2":             "a1 a2",
		"x1 a1":                "x1 a1",
	} {
		_, nodes := newWorld(t, hosts, 0).join("m", len(strings.Fields(want)))
		require.Equal(t, strings.Fields(want), nodes, hosts)
	}
}

// With two domains, neither can be told to be the lossy one, and either may keep the epoch when they are cut apart.
func TestAMemberSpansThreeDomainsAndNoneHasHalf(t *testing.T) {
	var hosts []string
	for i := range 80 {
		hosts = append(hosts, fmt.Sprintf("%c%d", 'a'+i/20, i))
	}
	for size := 3; size <= 40; size++ {
		m, nodes := newWorld(t, strings.Join(hosts, " "), 0).join("m", size)
		counts := m.log.countByDomain(nodes)
		for _, count := range counts {
			require.Less(t, 2*count, size, nodes)
		}
		require.True(t, len(counts) == 3 || size == 4, "%v is exposed to more domains than it needs", nodes)
	}
}

func TestSparesKeepTwoDomainsAndAvoidALostOne(t *testing.T) {
	w := newWorld(t, "a1 a2 a3 b1 b2 b3", 4)
	m, _ := w.join("m", 2)
	require.Equal(t, []string{"a1", "b1", "b2"}, w.claim(m, 3, "b1"))
	require.Equal(t, []string{"a1", "a2", "b1", "b2"}, w.claim(m, 4, "b1", "b2"))
	require.Len(t, w.claim(m, 7), 4, "it takes all that it lacks, or none")
}

func TestNoNodeHasTwoMembersWhileThePlaceFails(t *testing.T) {
	for range 100 {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, "a1 a2 a3 a4 a5 a6 a7 a8 b1 b2 b3 b4 b5 b6 b7 b8 b9", 1)
			w.place.failing = 0.3
			var all, joined sync.WaitGroup
			held := make([][]string, 8)
			joined.Add(len(held))
			for i := range held {
				m := w.member(fmt.Sprint("m", i))
				insist := func(call func() ([]string, error)) {
					err := errAway
					for errors.Is(err, errAway) {
						held[i], err = call()
					}
					assert.NoError(t, err)
				}
				all.Go(func() {
					insist(func() ([]string, error) { return m.Join(t.Context(), w.terms, 2, w.survey) })
					assert.NotEqual(t, held[i][0][0], held[i][1][0])
					joined.Done()
					joined.Wait()
					insist(func() ([]string, error) { return m.Claim(t.Context(), Need{Total: 3}) })
				})
			}
			all.Wait()
			require.ElementsMatch(t, w.terms.Hosts, slices.Concat(held...))
		})
	}
}

func TestADeadMembersClaimLastsButHoldsUpNoRequeue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, "a1 a2 b1 b2", 0)
		dead := w.member("dead")
		dead.self.Process.Birth = "another boot"
		theirs, err := dead.Join(t.Context(), w.terms, 2, w.survey)
		require.NoError(t, err)
		first, _ := w.join("first", 1)
		second, _ := w.join("second", 1)
		time.Sleep(1000 * time.Hour)
		require.Len(t, w.claim(first, 2), 1)
		view, err := Look(t.Context(), w.place)
		require.NoError(t, err)
		require.Equal(t, Standing{"dead", Died, theirs}, view.Members[0])

		granted := func(m *Member) bool {
			require.NoError(t, m.Leave(t.Context(), nil))
			granted, _, err := m.AskToRequeue(t.Context())
			require.NoError(t, err)
			return granted
		}
		require.False(t, granted(first), "the second still works")
		require.True(t, granted(second))
		require.False(t, granted(first), "only one requeues")
		_, err = w.member("late").Join(t.Context(), w.terms, 1, w.survey)
		require.ErrorContains(t, err, "being requeued")
	})
}

func TestANewAllocationHasNewClaimsOnTheOldDisks(t *testing.T) {
	w := newWorld(t, "a1 a2 a3 b1 b2 b3", 0)
	_, first := w.join("first", 2)
	_, second := w.join("second", 2)
	_, err := w.member("first").Join(t.Context(), w.terms, 1, w.survey)
	require.ErrorContains(t, err, "a store of its own")

	w.allocation = "next"
	w.join("newcomer", 2)
	_, nodes := w.join("second", 2)
	require.Equal(t, second, nodes)
	_, nodes = w.join("first", 2)
	require.Equal(t, first, nodes)
}

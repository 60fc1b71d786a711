package ensemble

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/store"
)

// Member is one `kedge run` of an ensemble. Only one goroutine may use it at a time. Each call that fails can be repeated.
type Member struct {
	Errand bool // it is no run of the job, and leaves the word on that as it is
	log    log
	store  string
	self   runner
	hosts  []string // that it has joined with
}

// Survey asks every node for its domain, and leaves out those that do not answer.
type Survey func(context.Context) map[string]string

// New returns the member that has the store ownStore, in an allocation whose name no other has. It writes nothing.
func New(place store.Store, allocation, ownStore string) (*Member, error) {
	if !utf8.ValidString(ownStore) { // the log could not name it
		return nil, errcode.New(errcode.Invalid, "the store's path %q is not UTF-8; rename it", ownStore)
	}
	self, err := newRunner()
	return &Member{log: log{place, allocation, newState()}, store: ownStore, self: self}, err
}

// CheckPlace refuses a place in which another user could have written what the member believes.
func (m *Member) CheckPlace(ctx context.Context) error {
	if strings.HasPrefix(m.log.allocation, HostsPrefix) { // first, since the check makes the log's directory
		if err := (&log{m.log.place, m.log.allocation, newState()}).awaitRestore(ctx); err != nil {
			return err
		}
	}
	owners := m.log.place.Properties().Owners
	if owners == nil {
		return nil // a bucket has its own rules of access
	}
	for _, key := range []string{cardDir + ownerKey, logDir + m.log.allocation + "/" + ownerKey} {
		if err := m.log.place.Create(ctx, key, nil); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		} else if err := owners.CheckClosed(ctx, key); err != nil {
			return fmt.Errorf("--ensemble: %w", err)
		}
	}
	return nil
}

// Ticket differs each time that a member joins in one allocation. It is 0 until this one has.
func (m *Member) Ticket() int {
	if own := m.log.seats[m.store]; own.by == m.self {
		return own.joined
	}
	return 0
}

// Join returns size nodes, which are now the member's alone.
func (m *Member) Join(ctx context.Context, terms Terms, size int, survey Survey) ([]string, error) {
	m.hosts = terms.Hosts
	err := m.log.amend(ctx, m.store, func() (e *entry, err error) {
		if m.Ticket() == 0 {
			if own := m.log.seats[m.store]; slices.Contains(m.log.working(), m.store) && !own.by.isHere() && isLost(ctx, m.store, own.joined) {
				m.log.lost = own.by
			}
			e, err = m.log.admit(m.store, m.self, terms, size)
		}
		return e, err
	})
	if err == nil {
		err = m.learnDomains(ctx, survey)
	}
	if err != nil {
		return nil, err
	}
	nodes, err := m.Claim(ctx, Need{Total: size})
	if err == nil && len(nodes) < size {
		err = errcode.New(errcode.Invalid, "this member needs %d nodes, but the others have claimed all but %d; run it once one of them has ended", size, len(m.log.nodesOf("")))
	}
	return nodes[:min(size, len(nodes))], err
}

// HostsPrefix begins the name of an allocation that is only a list of hosts.
const HostsPrefix = "hosts-"

// CheckRivals refuses hosts on which members work that have another list, and so another log. A scheduler keeps its own allocations apart.
// One that was started on another machine may have died with that, and counts only if agents serve its store.
func (m *Member) CheckRivals(ctx context.Context, hosts []string, served func(store string) bool) error {
	if !strings.HasPrefix(m.log.allocation, HostsPrefix) {
		return nil
	}
	names, err := m.log.place.List(ctx, logDir)
	for _, name := range names {
		other := log{m.log.place, strings.TrimSuffix(name, "/"), newState()}
		if other.allocation == m.log.allocation || !strings.HasPrefix(name, HostsPrefix) {
			continue
		} else if err := other.catchUp(ctx); err != nil {
			return err
		}
		for _, rival := range Without(other.working(), []string{m.store}) {
			if len(Without(hosts, other.terms.Hosts)) < len(hosts) && (other.seats[rival].by.isHere() || served(rival)) {
				return errcode.New(errcode.Invalid, "the member with the store %s has the hosts %s; give all of them the same", rival, topology.Fold(other.terms.Hosts))
			}
		}
	}
	return err
}

// learnDomains leaves the survey to the first member, unless that takes too long.
func (m *Member) learnDomains(ctx context.Context, survey Survey) error {
	for began := time.Now(); m.log.domains == nil && slices.Index(m.log.working(), m.store) > 0 && time.Since(began) < 2*waits.JoinWait; {
		rpc.Sleep(ctx, waits.PollEvery)
		if err := m.log.catchUp(ctx); err != nil {
			return err
		}
	}
	if m.log.domains != nil {
		return nil
	}
	cards, err := readCards(ctx, m.log.place)
	if err == nil {
		err = write(ctx, m.log.place, latestKey, m.log.allocation)
	}
	if err != nil {
		return err
	}
	found := entry{Kind: surveys, Domains: survey(ctx), Homes: map[string]string{}}
	for _, c := range cards {
		for _, node := range c.Nodes {
			found.Homes[node] = c.Store
		}
	}
	return m.addIf(ctx, &found, func() bool { return m.log.domains == nil })
}

// addIf adds e to the log, unless due is false at its end. The entry must make that so.
func (m *Member) addIf(ctx context.Context, e *entry, due func() bool) error {
	return m.log.amend(ctx, m.store, func() (next *entry, _ error) {
		if due() {
			next = e
		}
		return next, nil
	})
}

// Claim takes all the nodes that the member lacks, or none. It returns all that it has, in the allocation's order.
func (m *Member) Claim(ctx context.Context, need Need) ([]string, error) {
	e := entry{Kind: claims}
	err := m.addIf(ctx, &e, func() bool {
		e.Nodes = m.log.pick(m.store, need)
		return e.Nodes != nil
	})
	held := m.log.nodesOf(m.store)
	if strange := Without(held, m.hosts); len(strange) > 0 {
		return nil, errcode.New(errcode.Denied, "the ensemble's log gives this member %q, which are not among its hosts; give --ensemble a new directory", strange)
	}
	if err == nil && len(held) >= need.Total && !m.Errand {
		err = write(ctx, m.log.place, cardKey(m.store), card{Store: m.store, Nodes: Without(held, need.Unfit)})
	}
	return held, err
}

// Return gives back nodes that the member has replaced, and on which it starts no agent any more. They will be claimed last.
func (m *Member) Return(ctx context.Context, nodes []string) error {
	e := entry{Kind: returns}
	return m.addIf(ctx, &e, func() bool {
		e.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return m.log.owners[node] != m.store })
		return len(e.Nodes) > 0
	})
}

// Without returns the nodes that are not among the others.
func Without(nodes, others []string) []string {
	among := topology.Positions(others)
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
		_, found := among[node]
		return found
	})
}

// Finish records for later allocations that the member has done the work that mark names.
func (m *Member) Finish(ctx context.Context, mark string) error {
	return write(ctx, m.log.place, cardKey(m.store), card{Store: m.store, Finished: mark})
}

// HasFinished reports whether that was the member's last word.
func (m *Member) HasFinished(ctx context.Context, mark string) (bool, error) {
	var own card
	_, err := read(ctx, m.log.place, cardKey(m.store), &own)
	return own.Finished == mark, err
}

// Halt records for later allocations that the user has halted the member in this one.
func (m *Member) Halt(ctx context.Context) error {
	own := card{Store: m.store}
	if _, err := read(ctx, m.log.place, cardKey(m.store), &own); err != nil {
		return err
	}
	own.Halted = m.log.allocation
	return write(ctx, m.log.place, cardKey(m.store), own)
}

// HaltedIn returns that allocation, if it was the member's last word.
func (m *Member) HaltedIn(ctx context.Context) (string, error) {
	var own card
	_, err := read(ctx, m.log.place, cardKey(m.store), &own)
	return own.Halted, err
}

// Leave gives the member's nodes back. Its agents must have ended. Those that are down will be claimed last.
func (m *Member) Leave(ctx context.Context, down []string) error {
	return m.addIf(ctx, &entry{Kind: leaves, Nodes: down}, func() bool { return m.Ticket() != 0 && !m.log.seats[m.store].left })
}

// AskToRequeue is for a member that has left. It returns how many others still work.
// Once none does, it is granted to one member, and to another only if that one's process has ended.
func (m *Member) AskToRequeue(ctx context.Context) (granted bool, working int, err error) {
	err = m.addIf(ctx, &entry{Kind: requeues}, func() bool {
		working = len(m.log.working())
		return working == 0 && m.log.requeuer() == ""
	})
	return m.log.requeuer() == m.store, working, err
}

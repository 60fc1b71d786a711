package usher

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const (
	// Crowd is the most nodes that all read the store for themselves.
	Crowd = 32
	// If no usher answers, about so few agents read the store. At each further miss growth times as many do, since the others may be gone.
	few, growth = 4, 4
	// A new usher needs so many of the store's answers to begin. No further agents are drawn meanwhile.
	answersToBegin = 20
	leastRest      = time.Second
	mostRest       = 30 * time.Second
	// An usher that has been silent is called again only at every so many misses, since each call takes long.
	silentMisses = 4
)

// Guest is the end of an agent that asks. It serves one goroutine at a time.
type Guest struct {
	Store store.Store
	Hello *pb.Hello
	// Credentials is called only once there is an usher, who has made them if the store was new.
	Credentials func(context.Context) (*tls.Config, error)

	link    *rpc.Link
	entry   *pb.Ledger    // that the link has carried
	failed  string        // the usher's address at the last miss
	silent  bool          // it neither answered nor refused
	latency time.Duration // of the last read of the usher's address

	waiting, drew  time.Time // since the first question that got no answer; the last draw
	misses, doubts int       // that had a draw
	drawn, offered bool      // since the last answer: its turn has come; it has tried to become the usher
	chosen         bool
}

// ErrTurn is Ask's error for an agent that is to read the store itself.
var ErrTurn = errors.New("it is this agent's turn to read the store")

func (g *Guest) nodes() int { return int(g.Hello.GetSettings().GetNodes()) }

// Chosen reports whether the others count on this agent to claim an epoch.
func (g *Guest) Chosen() bool { return g.chosen }

// Ask returns what the usher sees in the store. After an error other than ErrTurn, the caller waits for Rest.
func (g *Guest) Ask(ctx context.Context) (*pb.Sight, error) {
	if g.nodes() <= Crowd || g.chosen || g.drawn {
		return nil, ErrTurn
	}
	if g.misses == 0 {
		g.waiting = time.Now()
	}
	sight, err := g.ask(ctx)
	if err == nil {
		g.misses, g.failed, g.offered = 0, "", false
		return sight, nil
	}
	g.hangUp()
	if !g.chosen && (g.misses == 0 || time.Since(g.drew) >= g.toBegin()) {
		g.drawn, g.drew = g.draw(&g.misses), time.Now()
	}
	if g.drawn || g.chosen {
		return nil, ErrTurn
	}
	return nil, err
}

// toBegin returns how long a new usher may need, if the store stays as slow as it last was.
func (g *Guest) toBegin() time.Duration { return min(mostRest, answersToBegin*g.latency) }

// draw counts one more round, and reports whether this agent is among those whose turn has come.
func (g *Guest) draw(rounds *int) bool {
	turns := few
	for range *rounds {
		if turns *= growth; turns >= g.nodes() {
			break
		}
	}
	*rounds++
	return rand.N(g.nodes()) < turns
}

// Rest returns how long to wait after a miss, or 0. It grows with the store's slowness. But one slow answer
// may be the crowd's own doing, so a rest is also shorter than the wait has been so far.
func (g *Guest) Rest() time.Duration {
	if g.misses == 0 || g.chosen {
		return 0
	}
	least := min(leastRest, timing.Of(g.nodes(), g.Hello.GetSettings()).Lag) // a few hundred more reads trouble no store
	rest := max(least, min(g.toBegin(), time.Since(g.waiting)/2))
	return rest + rand.N(rest/2)
}

func (g *Guest) ask(ctx context.Context) (*pb.Sight, error) {
	patience := timing.Of(g.nodes(), g.Hello.Settings).Patience()
	if g.link == nil {
		if err := g.call(ctx, patience); err != nil {
			return nil, err
		}
	}
	defer context.AfterFunc(ctx, g.link.Close)()
	silence := time.AfterFunc(patience, g.link.Close)
	sight := &pb.Sight{Pending: true}
	err := g.link.Send(&pb.Sight{})
	for err == nil && sight.Pending {
		silence.Reset(patience)
		sight = &pb.Sight{}
		err = g.link.Receive(sight)
	}
	if g.failed, g.silent = g.link.Address, !silence.Stop(); err != nil {
		return nil, err
	} else if sight.Failure != "" {
		return nil, errors.New(sight.Failure)
	}
	if sight.Entry == nil {
		sight.Entry = g.entry
	}
	g.entry = sight.Entry
	return sight, nil
}

var errNoUsher = errors.New("no agent reads the store for the others yet")

func (g *Guest) call(ctx context.Context, patience time.Duration) error {
	reading, cancel := store.WhileMoving(ctx, timing.StoreRead)
	defer cancel()
	began := time.Now()
	address, err := ledger.ReadUsher(reading, g.Store, g.Hello.Allocation)
	if g.latency = time.Since(began); err != nil {
		return err
	}
	stillSilent := address == g.failed && g.silent && g.misses%silentMisses != 0
	if g.chosen = address == g.Hello.ControlAddress; address == "" || g.chosen || stillSilent {
		return errNoUsher
	}
	g.failed = address
	credentials, err := g.Credentials(reading)
	if err != nil {
		return err
	}
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	g.link, err = rpc.Open(dialing, address, credentials, rpc.Usher)
	g.silent = dialing.Err() != nil
	return err
}

// Offer follows ErrTurn, once the agent's Desk is served. If no usher has answered, this agent tries to become it.
// On a store that takes no writes every agent's turn comes, and then only a few go on trying.
func (g *Guest) Offer(ctx context.Context) {
	if !g.drawn {
		return
	}
	if g.drawn = false; !g.offered || rand.N(g.nodes()) < few {
		ctx, cancel := store.WhileMoving(ctx, timing.StoreRead)
		defer cancel()
		g.offered = true
		g.chosen = ledger.ReplaceUsher(ctx, g.Store, g.Hello.Allocation, g.failed, g.Hello.ControlAddress) == nil
	}
}

// Doubt is for a sight of an epoch that should long have been replaced. The usher may have a leader that this agent lacks, or no way to write.
func (g *Guest) Doubt() {
	if g.chosen = g.draw(&g.doubts); g.chosen {
		g.hangUp()
	}
}

// Leave is for an agent that has a leader, or ends.
func (g *Guest) Leave() {
	g.hangUp()
	*g = Guest{Store: g.Store, Hello: g.Hello, Credentials: g.Credentials}
}

func (g *Guest) hangUp() {
	if g.link != nil {
		g.link.Close()
		g.link = nil
	}
}

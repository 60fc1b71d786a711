package ensemble

import (
	"context"
	"maps"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
)

// What an ensemble knows of a member's `kedge run`.
const (
	Working  = "working"
	Died     = "died" // it ended without leaving, so its nodes stay claimed
	Away     = "away" // it has left, or has not joined this allocation
	Finished = "finished"
)

// View is an ensemble in its latest allocation.
type View struct {
	Allocation string
	Rate       int64
	Members    []Standing // by store
	Free, Down []string   // the nodes that nobody has claimed, by whether they answered when last tried
}

// Standing is one member in a View.
type Standing struct {
	Store, State string
	Nodes        []string
}

// Look reads the ensemble in a place.
func Look(ctx context.Context, place store.Store) (v View, err error) {
	if found, err := read(ctx, place, latestKey, &v.Allocation); err != nil {
		return v, err
	} else if !found {
		return v, errcode.New(errcode.Invalid, "no member has run there; give the directory that `kedge run --ensemble` was given")
	}
	l := log{place, v.Allocation, newState()}
	if err := l.catchUp(ctx); err != nil {
		return v, err
	}
	cards, err := readCards(ctx, place)
	states := map[string]string{}
	for _, c := range cards {
		if states[c.Store] = Away; c.Finished != "" {
			states[c.Store] = Finished
		}
	}
	for member, seat := range l.seats {
		if !seat.left && seat.by.ended() {
			states[member] = Died
		} else if !seat.left {
			states[member] = Working
		}
	}
	for _, member := range slices.Sorted(maps.Keys(states)) {
		v.Members = append(v.Members, Standing{member, states[member], l.nodesOf(member)})
	}
	v.Rate = l.terms.Rate
	v.Free = slices.DeleteFunc(l.nodesOf(""), func(node string) bool { return l.suspect[node] })
	v.Down = slices.DeleteFunc(l.nodesOf(""), func(node string) bool { return !l.suspect[node] })
	return v, err
}

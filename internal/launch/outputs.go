package launch

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/outputs"
)

// keepOutputs returns nil for a job that has no ranks of the library.
func (s *site) keepOutputs() (*outputs.Keeper, error) {
	if s.watching() || s.Simulate != nil {
		return nil, nil
	}
	location := s.Store
	if s.local != nil && !filepath.IsAbs(location) {
		location = s.local.StoreDir()
	}
	// A copy of the store is a job of its own, which must leave the original's outputs alone. So the roll's name comes from where the store lies.
	resolved, _ := filepath.EvalSymlinks(location)
	name := fmt.Sprintf("outputs-%016x", xxh3.HashString(cmp.Or(resolved, location)))
	roll := filepath.Join(location, name)
	if !filepath.IsAbs(location) { // a rank cannot write to a store's server
		roll = ".kedge-" + name
	}
	roll, err := filepath.Abs(roll)
	if err != nil {
		return nil, err
	}
	return outputs.New(roll, s.Watch.Output, s.Watch.Flushed)
}

// unusedOutputs puts back the outputs that a launch has not taken over, once that launch has saved.
type unusedOutputs struct {
	cancel context.CancelFunc // nil until then
}

func (u *unusedOutputs) review(ctx context.Context, r *runner, before, now *pb.Status) {
	if u.cancel != nil || newest(now).GetId() <= newest(before).GetId() || now.GetRun().GetId() == before.GetRun().GetId() {
		return
	}
	ctx, u.cancel = context.WithCancel(ctx)
	go r.site.outputs.ReturnUnused(ctx) //nolint:errcheck // the job's end tries again
}

// reset comes before the outputs are moved again.
func (u *unusedOutputs) reset() {
	if u.cancel != nil {
		u.cancel()
	}
	u.cancel = nil
}

package rehearse

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/store"
)

// checkBucket refuses a --store that no take could use.
func checkBucket(ctx context.Context, location string) error {
	if location == "" {
		return nil
	} else if store.IsPath(location) {
		return errcode.New(errcode.Invalid, "a rehearsal's --store must be s3://BUCKET/PREFIX; leave it out to rehearse on a directory")
	}
	st, err := store.Open(location)
	if err != nil {
		return err
	}
	defer st.Close()
	ctx, cancel := context.WithTimeout(ctx, timing.StoreWork)
	defer cancel()
	return store.Probe(ctx, st)
}

// withBucket gives work the name for a take's own store below --store, or "" if there is no such flag. That store has its own key too.
func (r *rehearsal) withBucket(ctx context.Context, take string, work func(location string) error) error {
	if r.Store == "" {
		return work("")
	}
	parent, err := store.Parse(r.Store)
	if err != nil {
		return err
	}
	own := filepath.Base(r.dir) + "-" + take
	location := parent.Below(own, filepath.Join(r.dir, "key.pem"))
	if err := with(location, func(st store.Store) error {
		_, err := creds.Prepare(ctx, st)
		return err
	}); err != nil {
		return err
	}
	err = work(location)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.StoreWork)
	defer cancel()
	if left := with(r.Store, func(st store.Store) error { return removeAll(ctx, st, own+"/") }); left != nil {
		r.Say(fmt.Sprintf("delete %s from the bucket, which could not be done now: %v", own, left))
	}
	return err
}

func with(location string, use func(store.Store) error) error {
	st, err := store.Open(location)
	if err != nil {
		return err
	}
	return errors.Join(use(st), st.Close())
}

func removeAll(ctx context.Context, st store.Store, key string) (err error) {
	var names []string
	if strings.HasSuffix(key, "/") {
		names, err = st.List(ctx, key)
	}
	for _, name := range names {
		if err == nil {
			err = removeAll(ctx, st, key+name)
		}
	}
	if err != nil {
		return err
	}
	return st.Delete(ctx, key)
}

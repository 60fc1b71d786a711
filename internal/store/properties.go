package store

import (
	"context"
	"time"
)

// Properties are the ways in which backends differ.
type Properties struct {
	// Owners is nil if the store cannot show who may read a file. It is then given no secret.
	Owners Owners
	// KeyFile is where the cluster's key is kept instead, on each machine. It is empty if no place is known.
	KeyFile string
	// Volume is nil if the store tells nothing of its room, and a write that it has confirmed is safe.
	Volume Volume
	// Uploads is nil if what a dead writer leaves is a file that its owner can see.
	Uploads Uploads
	// Beside opens the store at another Location on the same server, with the same settings. It is nil if there is no server.
	Beside func(location string) (Store, error)
	// ExpectUsed says that agents have used the store, though this one has yet to see it. If it is not there, it has then vanished.
	ExpectUsed func()
	// Way has no secret, and lets OpenByWay reach the store from another environment. It is empty if the Location will do.
	Way string
	// Gateway is the same for all who reach the store at the same address. It is 0 if there is none.
	Gateway uint64
	// AtOnce is how many calls Each makes side by side. With 0 it makes them in order, on its own goroutine.
	AtOnce int
	// Exclusive names what Create does, after the words "a store must be able to".
	Exclusive string
	// Otherwise is the way on from a store that lacks something that Kedge needs.
	Otherwise string
}

// Owners is the part of a store whose files belong to the machine's users.
type Owners interface {
	// CheckClosed fails if another user owns key or can get at it.
	CheckClosed(ctx context.Context, key string) error
	// CheckPrivate also fails if another user could change the rest of the store, whose directories it may make.
	CheckPrivate(ctx context.Context, key string) error
	// Touch makes key look new to a purge, and cannot undo a change of it.
	Touch(ctx context.Context, key string) error
	// CheckWriter fails if key belongs to another user, who could not read what this one writes.
	CheckWriter(ctx context.Context, key string) error
	// CheckOwn is CheckPrivate for a store that may have no secret. It also fails if this user's files would lock its owner out.
	CheckOwn(ctx context.Context) error
	// CheckOneOwner is for a store that is only read. It fails if part of that belongs to another user than the rest.
	CheckOneOwner(ctx context.Context) error
}

// Volume is the file system under a store.
type Volume interface {
	Free(ctx context.Context) (bytes int64, known bool)
	SettleTime(ctx context.Context) (time.Duration, error)
}

// Uploads is the part of a store whose unfinished writes take room out of sight.
type Uploads interface {
	// Clear ends all those below dir, at any depth, and removes no file. It is for a caller who knows that none is still wanted.
	Clear(ctx context.Context, dir string) error
}

// CheckWriter fails if this user's writes would lock out the owner of key.
func CheckWriter(ctx context.Context, s Store, key string) error {
	if owners := s.Properties().Owners; owners != nil {
		return owners.CheckWriter(ctx, key)
	}
	return nil
}

// CheckOwn fails unless the store is this user's to write to, and no other user could change what is written.
func CheckOwn(ctx context.Context, s Store) error {
	if owners := s.Properties().Owners; owners != nil {
		return owners.CheckOwn(ctx)
	}
	return nil
}

// CheckOneOwner fails if another user than its owner may have put a part of the store there.
func CheckOneOwner(ctx context.Context, s Store) error {
	if owners := s.Properties().Owners; owners != nil {
		return owners.CheckOneOwner(ctx)
	}
	return nil
}

// Free returns how many more bytes the store will take, if it says. A user's quota may end sooner.
func Free(ctx context.Context, s Store) (bytes int64, known bool) {
	if volume := s.Properties().Volume; volume != nil {
		return volume.Free(ctx)
	}
	return 0, false
}

// SettleTime returns how long after a write a power cut at the store's servers can still take the file's name.
func SettleTime(ctx context.Context, s Store) (time.Duration, error) {
	if volume := s.Properties().Volume; volume != nil {
		return volume.SettleTime(ctx)
	}
	return 0, nil
}

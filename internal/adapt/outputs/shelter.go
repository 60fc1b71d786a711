package outputs

import (
	"context"
	"os"
	"path/filepath"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/rights"
)

// A launch may delete an output's whole directory as it starts. So until it has saved, the rows have one more name, in the working directory.

func (k *Guard) shelter() string {
	return filepath.Join(k.dir, ".kedge-shelter-"+linkName(k.register.own.dir))
}

// shelterAll follows the move aside.
func (k *Guard) shelterAll(ctx context.Context) error {
	k.runBefore = k.latestRun().GetId()
	return k.each(ctx, func(name string) error {
		if filepath.Dir(name) != k.dir && k.register.isNeeded() {
			client.ShelterOutput(name, k.shelter())
		}
		return nil
	})
}

// emptyShelter puts back the rows that have no other name, unless a launch has restored them since.
func (k *Guard) emptyShelter(ctx context.Context, saved bool) error {
	if _, err := os.Lstat(k.shelter()); err != nil || client.IsStrangers(k.shelter()) {
		return nil //nolint:nilerr // there is none of this job's
	}
	defer os.Remove(k.shelter()) // it stays if it has anything
	run := k.latestRun()
	needed := !saved && (run.GetRestoredId() == 0 || k.runBefore == "" || run.GetId() == k.runBefore)
	return k.each(ctx, func(name string) error {
		if _, err := os.Lstat(filepath.Join(k.shelter(), linkName(name))); err == nil && needed {
			_ = os.MkdirAll(filepath.Dir(name), rights.PrivateDir) // or the next step fails
			return client.UnshelterOutput(name, k.shelter())
		}
		os.Remove(filepath.Join(k.shelter(), linkName(name))) // or the next launch does
		return nil
	})
}

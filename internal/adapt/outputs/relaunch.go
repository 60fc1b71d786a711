package outputs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"halyard.example/kedge/client"
)

// How long a look waits for the file system, while the launch runs and once it has ended.
const (
	glanceWait   = 50 * time.Millisecond
	lastLookWait = 2 * time.Second
)

// Relaunch returns a rank's reason why this launch can save nothing and the next one can, or "".
// A file system that does not answer tells of none. See kdg_ask_for_relaunch in client/c/outputs/relay.c.
func (k *Guard) Relaunch(launch int, ended bool) string {
	if k == nil || len(k.given) == 0 || launch == 0 {
		return ""
	}
	wait := glanceWait
	if ended {
		wait = lastLookWait
		k.looks.Forget("") // it may be older than the end
	}
	select {
	case look := <-k.looks.DoChan("", k.readRelaunch):
		if why, asked := strings.CutPrefix(look.Val.(string), fmt.Sprint(launch, " ")); asked {
			k.relaunching.Store(true)
			return strings.Replace(why, "; run the job again", "", 1)
		}
	case <-time.After(wait):
	}
	return ""
}

// JudgeLastRows follows an exit with 0, since no rank can judge what it writes once it has closed Kedge.
// It fails with client.ErrUnsafe if the job must be launched again.
func (k *Guard) JudgeLastRows(ctx context.Context, epoch Epoch) error {
	if k == nil || len(k.given) == 0 {
		return nil
	}
	return k.move(ctx, func() error {
		if err := k.checkEpoch(ctx, epoch); err != nil {
			return err
		}
		return k.each(ctx, func(name string) error {
			if !k.named[name] {
				return nil
			}
			return client.JudgeGivenOutput(name)
		})
	})
}

// readRelaunch opens the directory, so that NFS does not answer from its cache.
func (k *Guard) readRelaunch() (any, error) {
	dir, link := k.relaunchLink()
	opened, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer opened.Close()
	return client.ReadNoteLink(dir + link)
}

func (k *Guard) forgetRelaunch() {
	if len(k.given) > 0 {
		dir, link := k.relaunchLink()
		_ = os.Remove(dir + link) // one that stays costs a relaunch at most
	}
}

func (k *Guard) relaunchLink() (dir, link string) {
	first := k.given[0].names(k.dir, 1)[0]
	dir, _ = filepath.Split(first)
	return dir, ".kedge-relaunch-" + linkName(first)
}

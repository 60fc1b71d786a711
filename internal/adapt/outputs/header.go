package outputs

import (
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

// Lesson reports whether a launch has changed how the next one's files of --output begin, and if so whether its own rows are refused.
// A file system that does not answer tells of none. See client/c/outputs/primer.c.
func (k *Guard) Lesson(launch int, ended bool) (learnt, refused bool) {
	if k == nil || len(k.given) == 0 || launch == 0 {
		return false, false
	}
	wait := glanceWait
	if ended {
		wait = lastLookWait
		k.looks.Forget("") // it may be older than the end
	}
	select {
	case look := <-k.looks.DoChan("", k.readLesson):
		kind, learnt := strings.CutPrefix(look.Val.(string), fmt.Sprint(launch, " "))
		return learnt, learnt && kind == "refused"
	case <-time.After(wait):
		return false, false
	}
}

// readLesson opens the directory, so that NFS does not answer from its cache.
func (k *Guard) readLesson() (any, error) {
	dir, link := k.lessonLink()
	root, err := os.OpenRoot(dir)
	if err != nil {
		return "", err
	}
	defer root.Close()
	text, err := root.Readlink(link)
	if err == nil && client.IsStrangers(dir+link) {
		return "", os.ErrPermission
	}
	return text, err
}

func (k *Guard) forgetLesson() {
	if len(k.given) > 0 {
		dir, link := k.lessonLink()
		_ = os.Remove(dir + link) // one that stays costs a relaunch at most
	}
}

func (k *Guard) lessonLink() (dir, link string) {
	first := k.given[0].names(k.dir, 1)[0]
	dir, _ = filepath.Split(first)
	return dir, ".kedge-lesson-" + linkName(first)
}

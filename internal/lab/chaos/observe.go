package chaos

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// sample records what the kernel says of each agent, and of the store.
func sample(r *runner, crashed map[int]bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, node := range r.nodes {
		if r.dead[node] {
			continue
		}
		name, pid := local.NodeName(node), r.cluster.Pid(node)
		if pid == 0 {
			if !crashed[node] {
				r.record.Note(history.Event{Op: history.Crash, Node: name, Error: "the agent ended; see " + r.cluster.LogPath(name)})
			}
			crashed[node] = true
			continue
		}
		usage := diskUsage(r.disk(node))
		usage.MemoryCap, usage.DiskCap = r.memory, r.diskCap
		processUsage(pid, usage)
		r.record.Note(history.Event{Op: history.Sample, Node: name, Usage: usage})
	}
	r.record.Note(history.Event{Op: history.Sample, Usage: diskUsage(r.storeDir())})
}

// files returns the regular files under dir that the runner did not put there.
// Files come and go meanwhile, so errors are passed over.
func files(dir string) map[string]fs.FileInfo {
	found := map[string]fs.FileInfo{}
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && !strings.Contains(info.Name(), foreignMark) {
			found[path] = info
		}
		return nil
	})
	return found
}

func blockBytes(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }

func diskUsage(dir string) *history.Usage {
	usage := &history.Usage{}
	for path := range files(dir) {
		// Each is looked at again, or a file could be counted along with the one that took its room.
		if info, err := os.Lstat(path); err == nil {
			usage.Files++
			usage.Disk += blockBytes(info)
		}
	}
	return usage
}

var residentLine = regexp.MustCompile(`(RssAnon|RssShmem|VmHWM):\s*(\d+) kB`)

// snapshotMapping leaves out the ranks' status pages and tables, which --memory does not cover.
var snapshotMapping = regexp.MustCompile(`(?s) /memfd:kedge \(deleted\)\n.*?\nRss:\s*(\d+) kB`)

func snapshotBytes(pid int) (bytes int64) {
	smaps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid))
	for _, match := range snapshotMapping.FindAllSubmatch(smaps, -1) {
		kB, _ := strconv.ParseInt(string(match[1]), 10, 64)
		bytes += kB << 10
	}
	return bytes
}

func processUsage(pid int, usage *history.Usage) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	for _, match := range residentLine.FindAllSubmatch(status, -1) {
		kB, _ := strconv.ParseInt(string(match[2]), 10, 64)
		switch string(match[1]) {
		case "RssAnon":
			usage.Heap = kB << 10
		case "RssShmem":
			usage.Buffers = kB << 10
		default:
			usage.Peak = kB << 10
		}
	}
	// Only an agent that seems over its cap is looked at closely, which is slow and holds up the script.
	if usage.Snapshots = usage.Buffers; usage.MemoryCap > 0 && usage.Buffers > usage.MemoryCap {
		usage.Snapshots = min(usage.Buffers, snapshotBytes(pid))
	}
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	usage.Descriptors = int64(len(descriptors))
}

func entries(checkpoints []*pb.CheckpointInfo) (result []history.Entry) {
	for _, k := range checkpoints {
		result = append(result, history.Entry{ID: int64(k.Id), Step: k.Step, State: k.State, Pinned: k.Pinned, Short: int(k.BundlesShort)})
	}
	return result
}

// list records the list of checkpoints, unless it equals *last.
func (r *runner) list(ctx context.Context, last *[]history.Entry) error {
	r.mu.RLock()
	cluster := r.cluster
	r.mu.RUnlock()
	e := history.Event{Op: history.List, Call: r.record.Now()}
	answer, err := cluster.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
	if e.Entries = entries(answer.GetCheckpoints()); err != nil || last != nil && slices.Equal(*last, e.Entries) {
		return err
	}
	r.record.End(e)
	if last != nil {
		*last = e.Entries
	}
	return nil
}

// lister returns an operator who keeps looking at the list.
func (r *runner) lister(ctx context.Context) func() {
	var last []history.Entry
	return func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = r.list(ctx, &last) // often there is no leader
	}
}

// foreignMark is in the name of every file that the runner puts in a disk or the store.
const foreignMark = "foreign"

// plant puts files of somebody else's in each disk and the store: one at the top,
// and one beside a bundle, named much like it.
func (r *runner) plant() {
	for _, dir := range r.disks() {
		paths := []string{filepath.Join(dir, foreignMark+".txt")}
		if bundles := bundleFiles(dir); len(bundles) > 0 {
			paths = append(paths, bundles[0]+"."+foreignMark, filepath.Join(filepath.Dir(bundles[0]), foreignMark+filepath.Ext(bundles[0])))
		}
		for _, path := range paths {
			// The directory may have been collected just now.
			if os.WriteFile(path, []byte(path), 0o600) == nil {
				r.planted[path] = true
				r.must(tool("", "sync", path, filepath.Dir(path)))
			}
		}
	}
}

// findPlanted records whether the files planted under dir are as they were, and forgets them.
func findPlanted(r *runner, dir string) {
	for path := range r.planted {
		if !strings.HasPrefix(path, dir+"/") {
			continue
		}
		e := history.Event{Op: history.Foreign, Note: path}
		if data, err := os.ReadFile(path); string(data) != path {
			e.Error = fmt.Sprintf("it holds %q (%v)", data, err)
		}
		r.record.Note(e)
		delete(r.planted, path)
	}
}

var crashLine = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: |SIG[A-Z]+: |unexpected fault address).*`)

// scanLogs records each agent or store that panicked or raced.
func scanLogs(r *runner) error {
	logs, err := filepath.Glob(r.cluster.LogPath("*"))
	for _, path := range logs {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if line := crashLine.Find(text); line != nil {
			r.record.Note(history.Event{Op: history.Crash, Note: path, Error: string(line)})
		}
	}
	return err
}

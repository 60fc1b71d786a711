// Run runs script tests against an install of the working tree.
//
//	go run ./test/run [flags] SCRIPT_OR_DIRECTORY...
//
// NAME.sh exits with 0 if Kedge does right, 1 if it does wrong, 77 if a package is missing, and otherwise could not be set up. Each is tried once.
// With CONTROL=1 it leaves its trigger out, and must pass. While NAME.open exists the bug is open, and the script
// must exit with 1. That file has the bug's rank and class on one line, and what goes wrong on the next.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	jobs := flag.Int("j", 8, "how many scripts run at once")
	verbose := flag.Bool("v", false, "print the output of scripts that pass, too")
	release := flag.String("release", "", "test this `version`, such as 0.4, and not the working tree")
	stall := flag.Duration("stall", 0, "freeze parts of each script for this long, at random, to find what depends on the machine's speed (needs root)")
	short := flag.Bool("short", false, "leave out the scripts that take a minute, or that write gigabytes")
	flag.Parse()
	scripts, err := find(flag.Args()...)
	if *short {
		scripts = slices.DeleteFunc(scripts, script.isLong)
	}
	if err == nil {
		err = runAll(scripts, *release, *jobs, *stall, *verbose)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runAll(scripts []script, release string, jobs int, stall time.Duration, verbose bool) error {
	if len(scripts) == 0 || jobs < 1 {
		return errors.New("usage: go run ./test/run [-j JOBS] [-v] [-short] [-stall TIME] [-release VERSION] SCRIPT_OR_DIRECTORY")
	}
	installs, err := newInstalls()
	if err != nil {
		return err
	}
	defer installs.remove()
	if err := installs.prepare(release, scripts); err != nil {
		return err
	}

	slices.SortStableFunc(scripts, func(a, b script) int { return cmp.Compare(b.urgency(), a.urgency()) })
	var (
		group  errgroup.Group
		report sync.Mutex
		failed []string
	)
	group.SetLimit(jobs)
	began := time.Now()
	for i, s := range scripts {
		group.Go(func() error {
			got, err := s.run(installs.env(release, s), stall)
			if err != nil {
				return err
			}
			verdict, passed := judge(got.status, s.open && os.Getenv("CONTROL") == "")
			line := fmt.Sprintf("%s %s: %s", s.path, got.cost(), verdict)
			report.Lock()
			defer report.Unlock()
			fmt.Println(line)
			if verbose || !passed {
				fmt.Print(indented(got.output, math.MaxInt))
			}
			if !passed {
				failed = append(failed, "--- FAIL: "+line+": "+strings.TrimSpace(indented(got.output, 1))+"\n"+indented(got.output, repeatedLines))
			}
			return nil
		})
		if s.alone && i+1 < len(scripts) && !scripts[i+1].alone && group.Wait() != nil {
			break
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("%d scripts in %.0f s, of which %d failed\n", len(scripts), time.Since(began).Seconds(), len(failed))
	if len(failed) > 0 {
		slices.Sort(failed)
		return errors.New(strings.Join(failed, ""))
	}
	return nil
}

// repeatedLines of each failure's output are printed again at the end, since a CI system may keep only the tail of its log.
const repeatedLines = 20

func indented(text string, lastLines int) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return "    " + strings.Join(lines[max(0, len(lines)-lastLines):], "\n    ") + "\n"
}

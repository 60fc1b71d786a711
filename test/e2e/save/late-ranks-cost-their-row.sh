#!/bin/bash
# A coupled job has one program in each of two rows. Once, the second program comes to a checkpoint 12 s after the first. Nothing is slow or broken.
# Wrong: the wait for those ranks is taken for slow links, so their row gives way to its racks. Saves then need no copy outside it.
# Right (docs/reference/rows.md): both rows stay protected. With CONTROL=1 the programs come together.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=30000 KEDGE_SNAPSHOT=copy
domains=(a/1 a/2 b/1 b/2 b/3 a/3)
start() { for i in 0 1 2 3 4 5; do agent n$i "${domains[$i]}" "$1" --nodes 6 --restore-wait 3s --drain-rate 20kB/s; done; up 6; }
start first
for i in 0 1 2 3 4 5; do
  late=0; [[ ${domains[$i]} == a/* ]] || control || late=12 # the length of the fault
  as_rank $i 6 coupled ./rank 1 "sleep$late" 2 3 4 >>out 2>&1 & job+=($!)
done
ended || no_setup "$(cat out)"
op status | grep Survives
op events | grep 'do not wait' && wrong "a row has given way, though every link is well"
right "both rows stand"

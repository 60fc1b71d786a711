#!/bin/bash
# A watched job resumes from set 3. Before it has written a set, the user unpacks set 2 in place, which takes a while.
# Wrong: the file has a new time until gunzip puts the old one back, so Kedge ends the job as one that has started over.
# Right: the job goes on. With CONTROL=1 the set is unpacked under another name, and renamed.
# Takes about 205 s
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
job() { "$K" run --dir "$T/k" --ranks 1 --watch 'r.{step}' --start-from none --check 2 -- bash -ec "$1" </dev/null >log 2>&1; }
job 'for step in 1 2 3; do echo a >r.$step; done' || no_setup "the first run: $(cat log)"
gzip r.2
# The first pause lets the watcher list the sets, and the second stands for a large file.
unpack='zcat r.2.gz >r.2; sleep 5; touch -r r.2.gz r.2'
control && unpack='zcat r.2.gz >old; touch -r r.2.gz old; mv old r.2; break'
job "for _ in {1..20}; do rm -f r.2; sleep 5; $unpack; done; cat r.3 >r.4" && right "the job went on"
grep -q 'was given a later set' log || no_setup "the second run: $(cat log)"
wrong "$(tail -n 1 log)"

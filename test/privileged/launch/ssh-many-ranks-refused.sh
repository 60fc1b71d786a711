#!/bin/bash
# `kedge run --shell ssh` starts a program 48 times on each of two hosts, whose sshd has its default settings.
# Wrong: it opens all the connections at once, and sshd drops some past the tenth (MaxStartups). Kedge counts each as the job's crash, and gives up.
# Right: the job runs, and the status is 0.
# CONTROL=1 raises MaxStartups.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network
. "$HERE/sshd.sh.inc"
build_rank
limit=(); ! control || limit=(-o "MaxStartups 200")
for host in h1 h2; do boot $host "${limit[@]}"; done
run --hosts h1,h2 --ranks 96 -- env KB=8 ../rank +1 >out 2>log; status=$?
grep "^kedge" log; grep -h -m 2 MaxStartups "$T"/h?.sshd
[ $status = 0 ] || wrong "status $status: $(tail -n 1 log)"
right "all ranks ran"

#!/bin/bash
# One file of an OLD pin, its manifest, gives an I/O error when it is read, as a bad sector or a failed checksum of the file system does
# (here: a link to /proc/self/mem). Its .copy is good, and so is everything of the newest checkpoint.
# Wrong: the .copy is not tried. The agents claim one epoch after another and never serve, and `kedge recover` does not help.
# Right (format.md: a .copy "is read if the first file is missing or damaged"; promise 4): the job resumes from step 30 with no operator,
# and the pin is still durable.
# With CONTROL=1 the same file holds wrong bytes instead.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for i in 0 1 2; do agent $2$i r$i $1 --nodes 3; done; }
start A n; up 3
play first n0 p10 durable 20 durable 30 durable sleep1 || no_setup "the first run"
stop n0 n1 n2
file=$(ls $S/checkpoints/*/manifest-$(saved_id first 10)) || no_setup "no manifest"
if [ -n "$CONTROL" ]; then echo junk >$file; else ln -sf /proc/self/mem $file; fi
start B m
if within 120 are_up 3; then play second m0; else tail -1 $T/m0.log | cut -c1-300; fi
echo "after $(ls $S/log | grep -vc copy) log entries, the next allocation restored step '$(restored second 2>/dev/null)'"
[ "$(restored second 2>/dev/null)" = 30 ] || exit 1
[ "$(ask list "[c['state'] for c in j if c['step'] == 10]")" = "['durable']" ] || wrong "the pin is not durable, though its .copy is good"

#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Needs: strace
# Two nodes are in one domain. Their agents die as soon as the ranks hear that step 20 is durable, and before its commit record is on their disks.
# Strace holds up that one write, so that no race is left. The store then loses the directory of step 20, or with HOW=backup is put back to step 10.
# The same nodes start again, and their disks have good copies of step 20.
# Wrong: the nodes cannot use those copies. Step 20 is lost and every restore fails, or after the backup it is not listed.
# Right (operate.md, "When the store loses a file" and "After a backup is put back"): the job resumes from step 20, or that is pinned.
# With CONTROL=1 the agents die once the record is written.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
command -v strace >/dev/null || nope "no strace"
start() { local n; for n in a b; do agent $n r "$1" --nodes 2 --restore-wait 2s; done; up 2; }
kept() { [ -n "$(find "$d/a" "$d/b" -name "$1.record")" ]; }
start A
run first "a b" 10 durable || nope "the first run: $(cat "$d/first")"
stop a b; cp -a "$store" "$d/backup"
start B
id=2000000001 # the first of the second epoch
[ -n "$CONTROL" ] || for n in a b; do
    strace -f -o /dev/null -p "${pid[$n]}" -P "$(echo "$d/$n"/store-*)/records/records/$id.record" -e trace=/^rename -e inject=/^rename:delay_enter=20s 2>"$d/$n.strace" &
    within 30 grep -qs attached "$d/$n.strace" || nope "strace: $(cat "$d/$n.strace")"
done
run second "a b" 20 durable || nope "the second run: $(cat "$d/second")"
[ "$(id_of second 20)" = $id ] || nope "step 20 has another ID"
[ -z "$CONTROL" ] || within 20 kept $id || nope "no record"
kill -9 "${pid[a]}" "${pid[b]}"; end_all
[ "$(find "$d/a" "$d/b" -name '*.bundle' | wc -l)" -ge 4 ] || nope "the nodes lack their copies"
if [ "$HOW" = backup ]; then
    rm -r "$store"; mv "$d/backup" "$store"; op recover || nope "recover"
    start C
    run third "a b" 15 durable || nope "the third run: $(cat "$d/third")"
    op list
    within 10 holds list "[c for c in j if c['step'] == 20 and c['pinned']]" || { echo "step 20 is not kept"; exit 1; }
else
    rm -r "$store/checkpoints/$id"-* || nope "no directory"
    start C
    run third "a b"; cat "$d/third"; op list
    [ "$(restored third)" = 20 ] || { echo "step 20 was not restored"; exit 1; }
fi

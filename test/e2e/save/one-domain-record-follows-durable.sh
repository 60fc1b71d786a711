#!/bin/bash
# Needs: strace
# Two nodes are in one domain. Their agents die as soon as the ranks hear that step 20 is durable, and before its commit record is on their disks.
# Strace holds up that one write, so that no race is left. The store then loses the directory of step 20, or with HOW=backup is put back to step 10.
# The same nodes start again, and their disks have good copies of step 20.
# Wrong: the nodes cannot use those copies. Step 20 is lost and every restore fails, or after the backup it is not listed.
# Right (operate.md, "When the store loses a file" and "After a backup is put back"): the job resumes from step 20, or that is pinned.
# With CONTROL=1 the agents die once the record is written.
. "$(dirname "$0")/../../lib/lib.sh" agents
packages strace
start() { local n; for n in a b; do agent $n r "$1" --nodes 2 --restore-wait 2s; done; up 2; }
kept() { [ -n "$(find "$T/a" "$T/b" -name "$1.record")" ]; }
start A
play first "a b" 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a b; cp -a "$S" "$T/backup"
start B
id=$(first_id_in "$(ask status "j['epoch']")")
[ -n "$CONTROL" ] || for n in a b; do
    strace -f -o /dev/null -p "${pid[$n]}" -P "$(echo "$T/$n"/store-*)/records/records/$id.record" -e trace=/^rename -e inject=/^rename:delay_enter=20s 2>"$T/$n.strace" &
    within 120 grep -qs attached "$T/$n.strace" || no_setup "strace: $(cat "$T/$n.strace")"
done
play second "a b" 20 durable || no_setup "the second run: $(cat "$T/second")"
[ "$(saved_id second 20)" = $id ] || no_setup "step 20 has another ID"
[ -z "$CONTROL" ] || within 120 kept $id || no_setup "no record"
kill -9 "${pid[a]}" "${pid[b]}"; end_all
[ "$(find "$T/a" "$T/b" -name '*.bundle' | wc -l)" -ge 4 ] || no_setup "the nodes lack their copies"
if [ "$HOW" = backup ]; then
    rm -r "$S"; mv "$T/backup" "$S"; op recover || no_setup "recover"
    start C
    play third "a b" 15 durable || no_setup "the third run: $(cat "$T/third")"
    op list
    within 60 holds list "[c for c in j if c['step'] == 20 and c['pinned']]" || wrong "step 20 is not kept"
else
    rm -r "$S/checkpoints/$id"-* || no_setup "no directory"
    start C
    play third "a b"; cat "$T/third"; op list
    [ "$(restored third)" = 20 ] || wrong "step 20 was not restored"
fi

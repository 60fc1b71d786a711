#!/bin/bash
# A watched program, whose store takes almost nothing, is handed over three times. In the first, one of the old nodes dies once the job has left it.
# In the second, one of the new ones does.
# Right (promises 1, 3, 14 and 16): each start has one whole set, which is no older than any that was listed as saved, and the output as it was then.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts members recorded
imitate_hosts
echo 'c[1-9] north' >>racks.txt
mount -t tmpfs files /run && mkdir /run/own /run/shared || no_setup "no place for the program's files"
new_members 0 job
S=$T/job/checkpoints
for host in {a,b,c}{1..4}; do note_node job "$host" "${host:0:1}"; done
# allocation N RATE: runs the job on aN, bN and cN. Its log is N/log.
allocation() {
  mkdir "$1"
  kedge run --store "$S" --hosts "a$1,b$1,c$1" --spares 1 --shell ssh --take-over --agent "--topology $T/racks.txt --drain-rate $2" \
    --watch '/run/own/part.{step}.{rank}' --watch '/run/shared/whole.{step}' --output '/run/shared/track={step}' \
    --start-from none --check $((2 * 4 * 100003)) -- \
    sh -c 'KEDGE_LAUNCH=$KEDGE_RUN exec kedge chaos unchanged "job/$KEDGE_RUN.$KEDGE_RANK.jsonl" keeps' >"$1/log" 2>&1 &
}
newest() { ask list "max(c['step'] for c in j if c['state'] != 'lost')"; }
is_past() { local step; step=$(newest) && ((step > $1)); }
go_on() { soon "nothing is saved" is_past 0; soon "no more is saved" is_past "$(($(newest) + 2))"; note_list job; }
allocation 1 1B/s; old=$!
for next in 2 3 4; do
  go_on
  allocation $next "$( ((next < 4)) && echo 1B/s || echo 1GB/s)"; new=$!
  soon "the job is not handed over" said $((next - 1)) 'has the job|handed over'
  case $next in
    2) wipe job a1 touch a1.off ;;
    3) wipe job b3 touch b3.off ;;
  esac
  wait $old; [ $? = 75 ] || fails "allocation $((next - 1)) did not end in order"
  old=$new
done
go_on
kill -TERM $old
wait $old; [ $? = 75 ] || fails "the last allocation did not stop in order"
is_sound job || fails "the history breaks a promise"
right "the history is sound"

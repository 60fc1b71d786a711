#!/bin/bash
# A watched program restarts exactly. It writes its state into ckptA and ckptB in turn, and each has a file of settings that was put there before the job.
# Wrong: the rehearsal takes one slot's settings for the other's, or misses those that its restore has moved aside, and finds fault with the job.
# Right (R14, R10): 0. With CONTROL=1 there are no such files.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job; mkdir ckptA ckptB
[ -n "$CONTROL" ] || { echo 3 >ckptA/rate; echo 50 >ckptB/rate; }
cat > model.sh <<'M'
step=10 x=1 slot=B
[ -z "$KEDGE_RESTORED_SET" ] || { slot=$KEDGE_RESTORED_SET; read step x <ckpt$slot/state; }
while [ $step -lt 22 ]; do
  step=$((step + 1)) slot=$(echo $slot | tr AB BA); sleep 0.7
  x=$(((x * 31 + $(cat ckpt$slot/rate || echo 1)) % 900000 + 100000)); echo $step $x >ckpt$slot/state
done
echo $x >result
M
timeout -k 10 150 "$K" rehearse --watch 'ckpt{slot}' --compare result -- sh model.sh >../log 2>&1; rc=$?
cat ../log
case $rc in
0) echo "RIGHT: EXACT"; exit 0;;
20 | 21) echo "WRONG: $(grep -E 'BAD RESTART|NOT REPRODUCIBLE' ../log)"; exit 1;;
esac
exit 2

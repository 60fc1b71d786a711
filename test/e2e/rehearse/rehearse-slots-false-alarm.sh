#!/bin/bash
# A watched program restarts exactly. Like MITgcm, it begins each launch with the slot A. The rehearsal resumes it from its fifth set, so its last set has
# the same bytes as the unbroken run's under the other slot's name. Kedge says BAD RESTART, "the job depends on something that its checkpoints lack".
# Right (R14, R10): 0. CONTROL=1 has the program go on with the slot after the one that it was given.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
cat > model.sh <<'M'
step=10 x=1 slot=B
[ -z "$KEDGE_RESTORED_SET" ] || { read step x < pickup.ckpt$KEDGE_RESTORED_SET; [ -z "$CONTROL" ] || slot=$KEDGE_RESTORED_SET; }
while [ $step -lt 22 ]; do
  step=$((step + 1)); x=$(((x * 31 + step) % 900000 + 100000)); sleep 0.7
  slot=$(echo $slot | tr AB BA); echo $step $x > pickup.ckpt$slot
done
echo $x > result
M
timeout -k 10 150 "$K" rehearse --watch 'pickup.ckpt{slot}' --compare result -- sh model.sh >../log 2>&1; rc=$?
cat ../log
case $rc in
0) echo "RIGHT: EXACT"; exit 0;;
20) echo "WRONG: $(grep 'BAD RESTART' ../log)"; exit 1;;
esac
exit 2

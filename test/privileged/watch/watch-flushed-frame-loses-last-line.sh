#!/bin/bash
# A watched program rarely appends a frame in the XYZ format, and closes the file each time, so the job has --output-flushed. A frame begins
# with a count that may vary, and then its step, so the mark is '*\nstep {step}'. The program crashes once.
# Wrong: the file's last line could begin a mark, so it is left out of the checkpoint, though all was flushed. The restore cuts the last
# atom from a frame that is earlier than the set, and the job ends with 0 and a broken file.
# Right (promises 14 and 15): the output of an unbroken run, or a refusal with nothing saved. CONTROL=1 spells the count out in the mark.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP
while [ $step -lt 60 ]; do
  step=$((step + 10))
  [ $((step % 50)) != 10 ] || printf '2\nstep %d\nO 0 0 0\nH 1 0 0\n' $step >>frames
  echo $step >r.$step
  [ $KEDGE_LAUNCH.$step != 1.30 ] || { : >r.40; sh ../await 20; exit 1; }
done
M
count='*'
control && count=2
run --watch 'r.{step}' --start-from none --check 'test -s "$1"' --output "frames=$count\\nstep {step}" --output-flushed -- sh ../model.sh >../said 2>&1; status=$?; cat ../said
[ $status != 124 ] || no_setup "timed out"
[ $status != 0 ] && [ -z "$(steps durable)" ] && right "refused, with nothing saved"
[ $status = 0 ] && printf '2\nstep %d\nO 0 0 0\nH 1 0 0\n' 10 60 | cmp -s - frames && right "the output is that of an unbroken run"
wrong "status $status, and the output is: $(paste -sd'|' frames)"

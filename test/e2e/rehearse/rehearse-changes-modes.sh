#!/bin/bash
# The job's directory has a link to a real file, as the manual advises for inputs. The job's script runs chmod and touch on it.
# Wrong: the rehearsal changes the real file's mode and time, with no word.
# Right (rehearse.md: "your files stay as they were"): the rehearsal runs, and the file is unchanged.
# With CONTROL=1 the script tries to append to the file instead, which the guard stops.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir ../data; echo input > ../data/forcing; touch -d 2020-01-01 ../data/forcing; ln -s "$T/data/forcing" forcing
cat > model.sh <<'M'
if [ -n "$CONTROL" ]; then (echo more >> forcing) 2>/dev/null; else chmod 400 forcing; touch -c forcing; fi
step=0; [ $KEDGE_RESTORED_STEP = 0 ] || step=$(cat restart.$KEDGE_RESTORED_STEP)
while [ $step -lt 9 ]; do step=$((step + 1)); sleep 0.4; echo $step > restart.$step; [ $step -lt 4 ] || "$HERE/../watch/await_step.py" $((step - 2)); done
M
look() { stat -c 'mode %a, %s bytes, time %y' ../data/forcing | cut -c1-36; }
before=$(look)
timeout -k 10 240 "$K" rehearse --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- sh model.sh; rc=$?
case $rc in 0|22) ;; *) no_setup "rehearse exited with $rc"; esac
[ "$(look)" = "$before" ] && right "the real file is unchanged"
wrong "the real file had $before, and now has $(look)"

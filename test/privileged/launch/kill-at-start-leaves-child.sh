#!/bin/bash
# A script starts its model from a subshell, with no environment. `kedge run` is slow to note that it has started the script, and is killed in that moment.
# Wrong: the model lives on. Right: it ends with its launch. With CONTROL=1 the kill comes a little later.
# Needs: strace.
# Takes about 45 s.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
if [ "$KEDGE_LAUNCH" = 1 ]; then
  echo $PPID >pid.new; mv pid.new pid
  until [ -e traced ]; do sleep 0.05; done
  exit 1
fi
exec 9>lock; flock 9
(env -i PATH="$PATH" sh -c 'touch started; exec sleep 1000' >/dev/null 2>&1 &)
until grep -q 'locks  *[0-9]' /proc/$$/limits; do sleep 0.05; done
touch noted; sleep 1000
M
run -- sh model.sh &
await test -e pid
if ! control; then
  strace -f -b execve -o /dev/null -e trace=clone -e inject=clone:delay_exit=5s -p "$(cat pid)" 2>/dev/null &
  await is_traced "$(cat pid)"
fi
touch traced
await test -e started
! control || await test -e noted
kill -9 "$(cat pid)"
within 30 flock -n lock true || wrong "the model has outlived its launch"
right "the model has ended"

#!/bin/bash
# A watched program's pointer file has the newest set's step and that of the next one, as in "last=30 next=40".
# Kedge saves each set with the first version of the pointer that mentions its label, which is the version of the set before.
# After a crash it puts back set 30 with "last=20", and cuts the output to step 30. The program goes on from 20, and the job exits with 0 with ten steps twice.
# Right: the pointer names the restored set, and the output has each step once. With CONTROL=1 the pointer has no "next".
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" local refusals
refused 'KEDGE_RESTORED_SET' --watch 'restart.{step}' --watch latest
cat >model <<'E'
#!/bin/bash
[ -z "$KEDGE_RESTORED_SET" ] || echo last=$KEDGE_RESTORED_SET >latest
last=0; [ ! -e latest ] || . ./latest
[ $last = 0 ] || read -r last <restart.$last
echo "given $KEDGE_RESTORED_STEP, starts from $last"
for ((s = last + 1; s <= 50; s++)); do
  echo $s >>out.txt
  ((s % 10)) && continue
  sleep 0.3; echo $s >restart.$s
  echo "last=$s${1:+ next=$((s + 10))}" >latest; sleep 1
  if [ $s = 40 ] && [ $KEDGE_LAUNCH = 1 ]; then
    : >restart.50
    until kedge list | grep -Eq '^[0-9]+ +30 '; do sleep 0.2; done
    exit 1
  fi
done
E
chmod +x model
next=yes; control && next=
cluster up --nodes 2 --racks 2
timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- ./model $next </dev/null 2>&1 | tee log
status=${PIPESTATUS[0]}
grep -q '^given 30' log || no_setup "the job was not relaunched from 30"
[ "$status" = 0 ] && seq 50 | cmp -s - out.txt && right "each step once"
wrong "status $status, and the output has $(wc -l <out.txt) lines for 50 steps"

#!/bin/bash
# A watched program lists its newest two sets in a pointer, the newest first, and writes that a second before it begins the set.
# Wrong: set 30 is saved with the next version, "restart.40 restart.30", since that has the label in another place.
# After one crash every launch looks for restart.40, and the job is given up. The checkpoint itself holds the wrong pointer.
# Right (R9, R10, B12): the pointer names the restored set, as it did before. With CONTROL=1 it lists only the newest.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model <<'M'
#!/bin/bash
last=0; [ ! -e latest ] || read -r last <"$(head -1 latest)" || exit 3
for ((s = last + 1; s <= 50; s++)); do
  echo $s >>out.txt
  ((s % 10)) && continue
  printf 'restart.%d\n' $s ${1:+$((s - 10))} >latest; sleep 1; echo $s >restart.$s; sleep 1
  if [ $s = 40 ] && [ $KEDGE_LAUNCH = 1 ]; then
    until kedge list | grep -Eq '^[0-9]+ +30 '; do sleep 0.2; done
    exit 1
  fi
done
M
chmod +x model
previous=yes; control && previous=
cluster up --nodes 2 --racks 2
timeout -k 5 90 "$K" run --dir "$T/k" --ranks 1 --watch 'restart.{step}' --watch latest --output out.txt -- ./model $previous </dev/null 2>&1 | tee log
status=${PIPESTATUS[0]}
grep -q 'resumed from.*step 30' log || no_setup "the job was not relaunched from 30"
[ "$status" = 0 ] && seq 50 | cmp -s - out.txt && right "each step once"
wrong "status $status, and set 30 came back with the pointer: $(xargs <latest)"

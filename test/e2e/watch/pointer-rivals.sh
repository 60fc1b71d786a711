#!/bin/bash
# Watched programs whose pointers have a set's label in two versions. Each crashes, and reads the set that its pointer names.
#   next      writes "30 40" after the set 30, and "0 10" at its start
#   renamed   the same, with sets that are directories, are renamed into place, and are read back
#   ends      the same, but its last set is the one that is restored
#   previous  writes "40 30" before the set 40, which makes the same writes as `next` does
#   again     the same, and it writes its starting set again
#   settings  writes "40 30" after the set 40, and its script replaces a file of the restored set before the program reads any
# Right (R9, R12): each step once, and no extra launch for the last three. With CONTROL=1 the pointers have one number.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
form=$1 last=0 end=80
point() { echo "$1$([ -n "$CONTROL" ] || echo " $2")" >latest; sleep 0.5; }
save() {
  if [ $form = renamed ]; then
    mkdir new; echo $1 >new/state; rm -rf r.$1; mv new r.$1; cat r.$1/state >/dev/null
  else
    mkdir -p r.$1; echo $1 >r.$1/state; echo a >r.$1/settings
  fi
  sleep 0.5
}
[ ! -e latest ] || read -r last _ <latest
[ $form != settings ] || [ $last = 0 ] || { echo b >r.$last/settings; point $last $((last - 10)); }
[ $last = 0 ] || read -r last <r.$last/state || exit 3
case $form:$last in next:0) point 0 10 ;; again:?0) save $last ;; ends:?0) end=30 ;; esac
for s in $(seq $((last + 1)) $end); do
  echo $s >>out.txt
  [ $((s % 10)) = 0 ] || continue
  sleep 0.2
  case $form in
    previous | again) point $s $((s - 10)); save $s ;;
    settings) save $s; point $s $((s - 10)) ;;
    *) save $s; point $s $((s + 10)) ;;
  esac
  if [ $s = 40 ] && [ ! -e crashed ] || [ $s$(cat crashed 2>/dev/null) = 7040 ]; then
    echo $s >crashed
    for _ in $(seq 100); do "$K" list --store store | grep -Eq "^ *[0-9]+ +$((s - 10)) " && exit 1; sleep 0.2; done
  fi
done
M
forms="next renamed ends previous again settings"
for form in $forms; do
  mkdir "$form"
  (cd "$form" && KEDGE_SOCKET=$T/$form.sock timeout -k 10 200 "$K" run --store store --agent "--dir $T/disk-$form" --watch 'r.{step}' --watch latest --output out.txt \
    -- sh ../../model.sh "$form" >log 2>&1 </dev/null; echo $? >status) &
done
wait
for form in $forms; do
  echo "== $form"; cat "$form/log"
  grep -q 'launch 2' "$form/log" || no_setup "$form was not relaunched"
  end=80; [ "$form" != ends ] || end=30
  [ "$(cat "$form/status")" = 0 ] && seq $end | cmp -s - "$form/out.txt" || bad="$bad $form"
  case $form in previous | again | settings) ! grep -q 'launch 4' "$form/log" || bad="$bad $form" ;; esac
done
[ -z "$bad" ] || wrong "these went wrong:$bad"
right "each step is there once"

#!/bin/bash
# OLD is release 0.4. It saves a job under each form of --watch that stays, and the job's restart files are then lost.
# Right: the new release puts the same bytes back, cuts the output, and the job ends as an unbroken one does. CONTROL=1 keeps the files.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
name() { case $form in step) echo r.$1 ;; time) echo p0/2030-01-0$1/U ;; fixed) echo state ;; esac; }
form=$1 from=$KEDGE_RESTORED_STEP sum=0
[ $from = 0 ] || sum=$(cksum <"$(name $from)") || exit 3
for step in $(seq $((from + 1)) $2); do
  [ $form != step ] || echo "$step $sum" >>out.txt
  sleep 0.2; mkdir -p "$(dirname "$(name $step)")"
  { printf '%30s\n' "$sum"; seq 50000; } >new; sum=$(cksum <new); mv new "$(name $step)"; sleep 0.3
done
echo "$sum" >result
M
for form in step time fixed; do
  case $form in
    step) old=(--watch 'r.{step}' --output out.txt) new=(--watch 'r.{step}' --output 'out.txt={step} ') ;;
    time) old=(--watch 'p{rank}/{time}') new=("${old[@]}") ;;
    fixed) old=(--watch state) new=("${old[@]}") ;;
  esac
  mkdir -p "$T/$form"/{plain,job}; cd "$T/$form/plain" && KEDGE_RESTORED_STEP=0 sh "$T/model.sh" $form 6 && cd ../job || no_setup "no unbroken run"
  run_flags=(--store "$T/$form/store" --agent "--dir $T/$form/disk")
  K=${OLD:?}/bin/kedge run "${old[@]}" -- sh "$T/model.sh" $form 3 || no_setup "the old release failed"
  [ $form != step ] || echo "4 of a launch that failed" >>out.txt
  control || rm -rf r.* p0 state
  run "${new[@]}" -- sh "$T/model.sh" $form 6 >../log 2>&1; rc=$?; cat ../log
  [ $rc = 0 ] && grep -q 'resumed from.*step 3' ../log && cmp result ../plain/result || wrong "the $form job was not resumed exactly"
  [ $form != step ] || cmp out.txt ../plain/out.txt || wrong "the output differs"
done
right "each job ended as an unbroken one does"

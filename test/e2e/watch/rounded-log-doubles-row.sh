#!/bin/bash
# A program steps by 0.02, writes a set at each whole time, logs its time with one decimal, and crashes once. It logs every step, or only one just after each set.
# Wrong: a row from after the restored set has that set's label, so it is kept and written again. The job ends with 0.
# Right (promise 14): no row is doubled, or the job is refused with the way on and saves nothing. CONTROL=1 prints two decimals, and must finish.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, subprocess, sys
label, every = os.environ["KEDGE_RESTORED_SET"], int(sys.argv[1])
in_log, in_name = (2, 2) if os.environ.get("CONTROL") else (1, sys.argv[2])
for step in range(int(open(f"r_{label}").read()) + 1 if label else 1, 253):
    if (step - 1) % every == 0:
        with open("rows", "a") as rows: print(f"{step / 50:.{in_log}f} {step}", file=rows)
    if step % 50 == 0:
        with open(f"r_{step / 50:.{in_name}f}", "w") as f: f.write(f"{step:03}")
    if step == 160 and os.environ["KEDGE_LAUNCH"] == "1":
        subprocess.run(["sh", "../await", r"2[.0]*"], check=True); sys.exit(1)
M
for habit in "1 2" "1 1" "25 2"; do
  read -r every decimals <<<"$habit"
  run --watch 'r_{time}' --start-from none --check 'test -s "$1"' --output 'rows={time} ' -- python3 ../model.py "$every" "$decimals" >../log 2>&1; status=$?
  cat ../log
  if [ $status = 70 ] && ! control; then
    grep -q 'gave up.*more digits' ../log && ! grep -q 'is durable' ../log || wrong "$habit: the refusal came late, or named no way on"
  else
    [ "$status $(cut -d' ' -f2 rows | xargs)" = "0 $(seq 1 "$every" 252 | xargs)" ] || wrong "$habit: exit $status, with these rows twice: $(sort rows | uniq -d | xargs)"
  fi
  rm -rf ./* .kedge-* "$S" "$T/disk"; new_store
done
right "no row was doubled"

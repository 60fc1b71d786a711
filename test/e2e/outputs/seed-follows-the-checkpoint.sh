#!/bin/bash
# A model looks at its table of --output as it starts, and later writes a header with its first row if that was empty. Its first row is due in step 2.
# After its load it counts the table's rows. The job is taken back to a time with no row, forward again, back by one row, and then reset.
# Wrong: the header is missing or comes twice, the model counts other rows than the checkpoint's, or the job gives up.
# Right (promise 15): each time, the table of an unbroken run. CONTROL=1 only extends the job.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with open("table", "a", encoding="utf-8-sig") as table, kedge.Client("ocean") as k:
    header = "" if table.tell() else "step\n"
    with k.load() as saved:
        done = saved.step if saved else 0
    assert len(open("table").readlines()) == (done if done > 1 else 0)
    for step in range(done + 1, int(sys.argv[1]) + 1):
        if step > 1:
            table.write(f"{header}{step}\n")
            header = ""
        k.save(step, {}, pin=True)
PY
job() {
  run --ranks 1 --max-failures 1 --output table -- python3 ../model.py "$1" || wrong "$2: status $?"
  cmp table <([ "$1" = 1 ] || { printf '\xef\xbb\xbfstep\n'; seq 2 "$1"; }) || wrong "$2: the table has $(xargs <table)"
  [ -z "$(compgen -G '.*kedge*')" ] || wrong "$2: these are left: $(echo .*kedge*)"
}
job 4 "at first"
control && { job 5 extended; right "the table is an unbroken run's"; }
third=$(id_of 3) fourth=$(id_of 4)
op rollback "$(id_of 1)" && job 1 "with no row" || no_setup "the rollback"
op rollback "$fourth" && job 5 "forward again" || no_setup "the second rollback"
op rollback "$third" && job 4 "back by a row" || no_setup "the third rollback"
op reset --yes && job 3 "after a reset" || no_setup "the reset"
right "the table is always an unbroken run's"

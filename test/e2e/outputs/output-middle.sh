#!/bin/bash
# An output is a raw field for each step, with land (zeros) in its first and last rows, as ocean models write. Between two allocations,
# another experiment's longer sst.bin takes the name, and the spare is deleted. Kedge knows a file by its first and last 16 KiB, takes it for its own, cuts it, and
# appends: the result mixes two experiments, with exit status 0. integrate.md admits the 16 KiB.
# Right ("If another file has taken its name, the restore leaves that alone and fails"): that.
# CONTROL=1: the fields have no land in their first rows.
. "$(dirname "$0")/../../lib/lib.sh"
export KEDGE_SOCKET=$T/own.sock
new_store mine.store; new_store other.store
run() { (mkdir -p "$1"; cd "$1"; timeout -k 10 110 "$K" run --store "$T/$1.store" --agent "--dir $T/disk" --max-failures 1 -- /usr/bin/python3 "$HERE/output-middle.py" "$2" "$3" $([ -n "$CONTROL" ] && echo 0 || echo 10)) >>log 2>&1; }
run mine 100 3 && run other 500 6 || no_setup "$(tail -1 log)"
cp other/sst.bin mine/new; mv mine/new mine/sst.bin; rm mine/sst.bin.kedge-spare
run mine 100 5; rc=$?; tail -4 log | cut -c1-250
cmp -s other/sst.bin mine/sst.bin && [ $rc = 70 ] && tail -20 log | grep -q 'sst\.bin' && right "the other file was left alone, and kedge run exited with $rc"
wrong "exit $rc, and sst.bin has the records $(/usr/bin/python3 -c "import numpy; print(numpy.fromfile('mine/sst.bin').reshape(-1, 180, 360)[:, 90, 0])"), where this job's are 101 to 105"

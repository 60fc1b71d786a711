#!/bin/bash
# The site limits each process's address space to 3 GB. Six ranks of 256 MiB each fit well, but one agent maps the buffers of them all.
# Wrong: the ranks are told only "cannot allocate memory", and `kedge doctor` finds no fault.
# Right: the job saves; or the job's log and the doctor both name the limit. So they do under limits on file size and open files.
# It needs 4 GB of memory.
. "$(dirname "$0")/../../lib/lib.sh" run
build limited.c
# under LETTER VALUE RANKS MIB
under() (
    new_store "$T/$1.store"; run_flags=(--store "$T/$1.store" --agent "--dir $T/$1.disk --listen 127.0.0.1:0")
    ulimit "-$1" "$2"
    run --ranks "$3" --max-failures 1 --node-wait 5s -- ../model "$4" >log 2>&1 && exit
    grep -m 1 "ulimit -$1" log || wrong "the job's log does not name the limit: $(head -n 8 log)"
    "$K" doctor --state $(($3 * $4))MiB --dir "$T/doctor" --sample 1MiB --json >findings 2>&1
    grep -q "raise \`ulimit -$1" findings || wrong "the doctor does not name the limit of ulimit -$1: $(head -n 5 findings)"
)
under v 3000000 6 256 && under f 20000 1 32 && under n 60 32 1

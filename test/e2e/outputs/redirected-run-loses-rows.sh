#!/bin/bash
# --output names the file to which the standard output of `kedge run` itself goes.
# Wrong: that file is set aside as a copy, so all rows go to a deleted one, and the job exits with 0. Right: the job is refused before it is launched.
# With CONTROL=1 the command has the redirection.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build hasty-printer.c
script='touch launched; ../model 2 && echo row'; control && script="{ $script; } >>history"
to=history; control && to=../other
run --ranks 1 --output history -- sh -c "$script" >$to 2>../log; rc=$?; cat ../log
[ $rc != 0 ] && [ ! -e launched ] && grep -q 'by that name' ../log && hides_nothing && right "refused"
[ "$rc $(xargs <history)" = "0 1 2 row" ] && right "the row is there"
wrong "status $rc, and the output has $(wc -l <history) rows"

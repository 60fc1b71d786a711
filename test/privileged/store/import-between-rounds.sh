#!/bin/bash
# Under `kedge run`, a script saves its directory with `kedge files` after each round. While its model computes, the operator runs `kedge import --force`.
# Wrong: the import is accepted, though the job is running, and becomes the newest checkpoint. The script's next save is then refused, so its round is lost.
# Right (data.md: "It is refused while the job runs"): the import is refused, and the job saves its round.
# With CONTROL=1 nobody imports.
. "$(dirname "$0")/../../lib/lib.sh"
new_store; mkdir work other; echo foreign >other/state
cat >loop.sh <<END
#!/bin/bash -e
at=\$(kedge files restore --delete $T/work)
echo 1 >>$T/work/state; at=\$(kedge files save --after "\$at" $T/work)
touch $T/computing; until [ -e $T/go ]; do sleep 0.1; done
echo 2 >>$T/work/state; kedge files save --after "\$at" $T/work
END
chmod +x loop.sh
timeout -k 5 100 "$K" run --store "$S" --ranks 1 --agent "--dir $T/disk" -- ./loop.sh >log 2>&1 & run=$!
await test -e computing
status=refused
control || { op import --force --step 0 --file state=other/state && status=accepted; }
touch go; wait $run; ended=$?; cat log
[ $status = refused ] && [ $ended = 0 ] && right "the job has $(xargs <work/state)"
wrong "the import was $status under the running job, which ended with $ended and the state: $(xargs <work/state)"

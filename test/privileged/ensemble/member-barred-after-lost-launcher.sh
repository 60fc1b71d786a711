#!/bin/bash
# A member of an ensemble on --hosts is started from the machine login1, which dies. No agent is left. The user gives the same command on another machine.
# Wrong: it is refused with 10 for ever, since the ensemble's log takes login1's `kedge run` for alive. `kedge ensemble` calls the member "working".
# Right (L1, "the same command resumes"): it resumes, as a job with no --ensemble does. With CONTROL=1 both commands are given on one machine.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 one
S=$T/one/checkpoints
member=(env -C one kedge run --ensemble "$T/place" --hosts 'a[1-2],b[1-2]' --shell ssh --ranks 2 --store checkpoints --agent "--topology $T/racks.txt" -- "$T/model" 7 3)
login1=(unshare --uts sh -c 'hostname login1; exec "$@"' -); ! control || login1=()
"${login1[@]}" "${member[@]}" >>one/log 2>&1 & first=$!
soon "the member did not save" said one 'saved step 1'
op drain --wait || no_setup "no drain"
kill -9 $first; touch {a,b}{1,2}.off
await eval '! op status'
rm ./*.off one/hold1
"${member[@]}" >>one/log 2>&1 && said one 'from step 1' && right "the member resumes"
kedge ensemble place
wrong "$(tail -n 1 one/log)"

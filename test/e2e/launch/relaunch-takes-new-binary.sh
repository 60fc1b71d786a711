#!/bin/bash
# The user replaces a running job's binary and runs `kedge relaunch`, twice. Then they ask again and halt the job.
# Right: each time the new binary goes on from the very step at which the old one stopped, and that counts as no failure. The halt wins.
. "$(dirname "$0")/../../lib/lib.sh" ailing
"$K" relaunch --store "$S" 2>refusal && wrong "it was taken with no kedge run"
grep -q 'no `kedge run` has the job' refusal || wrong "$(cat refusal)"
cp model program
begin --max-failures 1 -- mpirun -n 4 ./model
expect 'saved step 10'
for version in 2 3; do
  printf '#!/bin/sh\n[ $OMPI_COMM_WORLD_RANK != 0 ] || echo version %s\nexec ./program\n' $version >model.new
  chmod +x model.new; mv model.new model
  "$K" relaunch --store "$S" || wrong "it was refused"
  expect "version $version"
  has_saved() { sed -n "/version $version/,\$p" log | grep -q 'saved step'; }
  await has_saved
done
"$K" relaunch --store "$S" && "$K" halt --store "$S" || wrong "they were refused"
ends 75
said 'stopped.*asked by `kedge halt`' || wrong "the halt was not heeded"
awk '/^saved step/ { last = $3 } /^from step/ && $3 != last + 0 { exit 1 }' log || wrong "work was done again: $(cat log)"
said 'ended with|ending the job: it is still' && wrong "a launch failed"
right "the job was upgraded in place"

#!/bin/bash
# A watched job runs in a directory that was entered through a link, as ~/scratch often is. Each set is a directory, and a link to it that the script makes with $PWD.
# Wrong: the link is taken to lead out of its set, and the job fails with nothing saved. Release 0.5.0 saves it.
# Right: the last set is durable. With CONTROL=1 the directory is entered by its real name.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
mkdir real; ln -s real scratch
cd "$(control && echo real || echo scratch)" || no_setup "no directory"
cat >model <<'END'
#!/bin/sh
mkdir dump.1
echo state >dump.1/state
ln -s "$PWD/dump.1" restart.1
END
chmod +x model
timeout -k 5 100 "$K" run --store "$S" --agent "--dir $T/disk" --watch 'dump.{step}' --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- ./model </dev/null >"$T/log" 2>&1
status=$?
cat "$T/log"
[ $status = 0 ] && [ "$(steps durable)" = 1 ] && right "the set is durable"
grep -q 'is a link to the directory' "$T/log" || no_setup "it failed for another reason"
wrong "status $status: $(grep -m 1 'is a link to the directory' "$T/log")"

#!/bin/bash
# An ordinary user's restart directory has a read-only subdirectory, as `cp -r` of read-only input makes. It is saved.
# `kedge files restore --delete` then restores it, cannot delete the old one, and exits with 1. In the script of files.md
# (bash -e) that ends every relaunch, and leaves one more restart.replaced-N behind each time.
# Right (promise 0): the job resumes after its one crash, and finishes, and --delete leaves no old directory.
# CONTROL=1 leaves the subdirectory writable.
. "$(dirname "$0")/../../lib/lib.sh"
chown nobody $T || exit 2
as() { setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups env HOME=$T KEDGE_STAGING=$T "$@"; }
first_at_exit 'as $K local down --dir $T/c'
as $K local up --dir $T/c --nodes 2 --racks 2 >/dev/null || exit 2
as bash -c "mkdir -p restart/input; echo 0 >restart/day; echo grid >restart/input/grid; [ -n '$CONTROL' ] || chmod 555 restart/input"
cat >loop.sh <<'END'
#!/bin/bash -e
$K files restore --delete restart
until [ $(cat restart/day) -ge 90 ]; do
  echo $(($(cat restart/day) + 30)) >restart/day
  [ $KEDGE_LAUNCH != 1 ] || [ $(cat restart/day) != 60 ] || exit 1
  $K files save restart
done
END
chmod 755 loop.sh
as K=$K timeout 100 $K run --dir $T/c --ranks 1 -- ./loop.sh; rc=$?
echo "after one crash, kedge run exited with $rc at day $(cat restart/day), and left $(ls -d restart.replaced-* 2>/dev/null | wc -l) old directories"
[ $rc = 0 ] && [ "$(cat restart/day)" = 90 ] && ! ls -d restart.replaced-* >/dev/null 2>&1

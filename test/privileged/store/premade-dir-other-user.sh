#!/bin/bash
# The help's example is `kedge local up --dir /var/tmp/k`. Another ordinary user has made that directory first, with a
# run/store-keys of their own. The cluster takes both without a word, and serves its store under that secret. The other user
# exports the job's state. The same goes for any `kedge store serve --credentials-file` that others own or can read.
# Right (promise 10, and "credentials that another user owns or can read" are refused): the other user reads nothing.
# CONTROL=1 does not make the directory first.
. "$(dirname "$0")/../../lib/lib.sh" pair
owner="setpriv --reuid 61801 --regid 61801 --clear-groups"; other="setpriv --reuid 61802 --regid 61802 --clear-groups"
chmod 1777 "$T"; printf '%s\n' '[default]' 'aws_access_key_id = kedge' 'aws_secret_access_key = a-secret-that-the-other-user-chose' >chosen
echo THE-OWNERS-STATE >state; chown 61801 state; chmod 600 state
first_at_exit '$owner "$K" local down --dir "$T/k"'
[ -n "$CONTROL" ] || $other sh -c "umask 0; mkdir -p k/run; cat chosen >k/run/store-keys"
timeout 110 $owner "$K" local up --dir "$T/k" --nodes 2 --racks 2 >said 2>&1; rc=$?; cat said
[ -z "$CONTROL" ] && [ $rc != 0 ] && [ $rc -lt 124 ] && ! grep -q '^panic' said && grep -qF "$T/k" said && right "the directory is refused, by name"
[ $rc = 0 ] || no_setup "no cluster"
timeout 110 $owner "$K" local exec --dir "$T/k" -- "$K" import --step 1 --region state=state || no_setup "no checkpoint"
url=$($other ps -eo args | grep -F "$T/k" | grep -o 's3://[^& ]*' | head -1)
[ -n "$url" ] || no_setup "the store's URL is on no command line"
got=$(timeout 110 $other "$K" export --store "$url&credentials-file=$T/chosen" --rank 0 --region state -)
[ "$got" = THE-OWNERS-STATE ] && wrong "another user exported the job's state: $got"
[ -z "$(find k -uid 61802)" ] || wrong "the cluster runs in a directory that another user owns"
right "the other user reads nothing"

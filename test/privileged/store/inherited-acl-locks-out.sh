#!/bin/bash
# The store is in a project's directory whose NFSv4 ACL gives each new file to the group, whatever mode is asked for. chmod works.
# Wrong: Kedge refuses its own credentials until a chmod, opens them again when it rewrites them, and refuses the next allocation.
# Right (promise 10): all that Kedge makes stays private, and the next allocation resumes.
# CONTROL=1 has no such ACL.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts site
INHERIT=$(control || echo 1) view project; S=$T/project/store
need run; build_rank
run -- ../rank 1
chmod 600 "$S/credentials.pem" && touch -d "1 hour ago" "$T/server/store/credentials.pem" "$T/first" || no_setup "no credentials"
run -- ../rank 2 "await$T/end" >log 2>&1 &
await test "$T/server/store/credentials.pem" -nt "$T/first" # the leader has renewed them against a purge
touch "$T/end"; wait $! || no_setup "$(cat log)"
run -- ../rank 3 || wrong "the next allocation ended with $?"
# An agent can exit between making a temporary file and its chmod. Nothing is ever written to that file, or read from it.
! find "$S" -perm /077 ! \( -type f -empty -name '*.kedge-unfinished-*' \) | grep . || wrong "those are open to others"

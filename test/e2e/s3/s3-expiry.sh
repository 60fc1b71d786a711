#!/bin/bash
# The agents have a session token from a credentials file. It expires in the middle of a drain, and the file is renewed only after the server has refused it.
# Right: the drain ends, with the same agents, and its bytes verify. No log or command line has a secret.
# CONTROL=1: the token does not expire.
. "$(dirname "$0")/../../lib/lib.sh" gateway agents
start_minio; gateway g
field() { grep -o "<$2>[^<]*" "$1" | cut -d '>' -f 2; }
for session in old new; do
  curl -sSf --aws-sigv4 "aws:amz:$AWS_REGION:sts" -K <(echo "user = $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY") \
    -d 'Action=AssumeRole&Version=2011-06-15' "$AWS_ENDPOINT_URL/" >$session.xml || no_setup "no session"
  printf '%s\n' '[default]' "aws_access_key_id = $(field $session.xml AccessKeyId)" "aws_secret_access_key = $(field $session.xml SecretAccessKey)" \
    "aws_session_token = $(field $session.xml SessionToken)" >$session.keys
  { field $session.xml SecretAccessKey; field $session.xml SessionToken; } >>secrets
done
unset AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
AWS_ENDPOINT_URL=$(cat g.url); export AWS_SHARED_CREDENTIALS_FILE=$T/keys KB=40000 WAIT=120
mv old.keys keys
control || field old.xml SessionToken >g.expires
agent n0 a one; agent n1 b one; up 2
launch first "n0 n1" 1 durable
control || await grep -q '^400 PUT .*partNumber' g.log
control || await grep -q ExpiredToken n0.log n1.log
mv new.keys keys
ended || wrong "$(cat first)"
op verify || wrong "the checkpoint does not verify"
! grep -aFf secrets n0.log n1.log first "/proc/${pid[n0]}/cmdline" <(op events) <(op status) || wrong "a secret is shown"
right "the drain went on with the new token"

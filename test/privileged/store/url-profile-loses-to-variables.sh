#!/bin/bash
# The store's URL names a profile, as in the manual's example. The environment has the keys and the session token of another service,
# from which the model reads its input.
# Wrong: Kedge ignores the profile, sends the other service's token to the store's server, and is refused.
# Right: a setting in the URL beats the variables.
# CONTROL=1: the environment has no keys.
. "$(dirname "$0")/../../lib/lib.sh" minio
start_minio
export HOME=$T/home; mkdir -p "$HOME/.aws"
printf '%s\n' '[kedge]' "aws_access_key_id=$AWS_ACCESS_KEY_ID" "aws_secret_access_key=$AWS_SECRET_ACCESS_KEY" >"$HOME/.aws/credentials"
unset AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
control || export AWS_ACCESS_KEY_ID=input AWS_SECRET_ACCESS_KEY=secret-of-the-input AWS_SESSION_TOKEN=token-of-the-input
"$K" init "$S?profile=kedge" >log 2>&1 && right "the profile's keys were used"
! grep -q 'refuses access' log || wrong "$(cat log)"
right "it is refused before any request: $(cat log)"

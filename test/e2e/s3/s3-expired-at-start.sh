#!/bin/bash
# A job leaves the queue when the session token in its credentials file has just expired, and so does an agent that is started by hand.
# Right: both wait until the file is renewed. Keys in variables can never be renewed, so they are refused at once. CONTROL=1: the file is renewed first.
. "$(dirname "$0")/../../lib/lib.sh" ruled
build_rank; export KEDGE_SOCKET=$T/sock
field() { grep -o "<$1>[^<]*" session.xml | cut -d '>' -f 2; }
curl -sSf --aws-sigv4 "aws:amz:$AWS_REGION:sts" -K <(echo "user = $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY") \
  -d 'Action=AssumeRole&Version=2011-06-15' "http://$minio_address/" >session.xml || no_setup "no session"
keys() { printf '%s\n' '[default]' "aws_access_key_id = $(field AccessKeyId)" "aws_secret_access_key = $(field SecretAccessKey)" "aws_session_token = $1" >keys.new; mv keys.new keys; }
new_store s3://bucket/other

rules 'expired 1000000 .'
timeout 100 "$K" run --store "$S" --agent "--dir $T/disk" -- ./rank 1 >log 2>&1
[ $? = 10 ] || wrong "keys in variables: $(cat log)"

unset AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY; export AWS_SHARED_CREDENTIALS_FILE=$T/keys
renew() { keys "$(field SessionToken)"; rules; }
keys old; ! control || renew
timeout 200 "$K" run --store "$S" --agent "--dir $T/disk" -- ./rank 1 >log 2>&1 &
job=$!
"$K" agent --store s3://bucket/other --dir "$T/disk2" --socket "$T/sock2" --domain r0 --listen 127.0.0.1:0 >agent.log 2>&1 &
control || within 100 grep -q ExpiredToken log || no_setup "$(cat log)"
control || within 100 grep -q ExpiredToken agent.log || no_setup "$(cat agent.log)"
renew
wait $job || wrong "kedge run: $(cat log)"
S=s3://bucket/other
within 100 holds status "j['leader']" || wrong "the agent: $(cat agent.log)"
right "both waited for the new keys"

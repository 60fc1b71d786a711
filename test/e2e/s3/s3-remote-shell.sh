#!/bin/bash
# `kedge run` reaches its host by a shell that passes no environment on, as ssh does.
# Right: no secret is on the shell's command line. With keys only in the environment the job is refused and told to use a file, with which it runs.
. "$(dirname "$0")/../../lib/lib.sh" minio
start_minio; new_store; build_rank
echo 'echo "$@" >>lines; exec env -i PATH="$PATH" HOME="$PWD" sh -c "$2"' >shell
run() { timeout -k 10 240 "$K" run --store "$S" --hosts h1 --shell "sh $T/shell" --agent "--dir $T/disk --socket $T/sock --domain here --listen 127.0.0.1:0" -- "$T/rank" 1 >>log 2>&1; }
! run && grep -q 'needs the file' log || wrong "without a file: $(cat log)"
printf '%s\n' '[default]' "aws_access_key_id=$AWS_ACCESS_KEY_ID" "aws_secret_access_key=$AWS_SECRET_ACCESS_KEY" >keys
AWS_SHARED_CREDENTIALS_FILE=$T/keys run && [ "$(steps durable)" = 1 ] || wrong "with a file: $(cat log)"
! grep -F "$AWS_SECRET_ACCESS_KEY" lines log || wrong "the secret is shown"
right "the keys reached the host in their file"

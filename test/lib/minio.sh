# A MinIO server of the script's own, on loopback, with its files in $T/minio. Needs conda-forge's minio-server, and curl.
PATH=$PATH:${XDG_CACHE_HOME:-$HOME/.cache}/kedge-ci/minio/bin
packages minio-server
# No outgoing connection takes a port on this address, so a server that was killed finds its own free again.
minio_address=127.$((1 + RANDOM % 254)).$((RANDOM % 256)).$((1 + RANDOM % 254)):$((10000 + RANDOM % 20000))
unset "${!AWS_@}" "${!MINIO_@}" {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY
export AWS_ENDPOINT_URL=http://$minio_address AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=secret-$RANDOM$RANDOM$RANDOM
export AWS_EC2_METADATA_DISABLED=true AWS_CONFIG_FILE=/dev/null KEDGE_KEY_FILE=$T/key.pem
S=s3://bucket/job

# s3_request METHOD PATH [CURL FLAG...]: prints the answer, and fails if it is an error. PATH begins with the bucket.
s3_request() {
  curl -sSf -m 120 -X "$1" --aws-sigv4 "aws:amz:$AWS_REGION:s3" -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" \
    -K <(echo "user = $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY") "${@:3}" "$AWS_ENDPOINT_URL/$2"
}
has_bucket() { s3_request GET "bucket?location=" || s3_request PUT bucket; }

# start_minio: returns once the bucket of $S answers. After kill_minio it serves the same files at the same address.
start_minio() {
  MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY GOMAXPROCS=4 \
    minio server --address "$minio_address" --certs-dir "$T/minio-certs" "$T/minio" >>"$T/minio.log" 2>&1 &
  minio_pid=$!
  within 120 has_bucket >/dev/null 2>&1 || no_setup "MinIO does not answer: $(tail -n 5 "$T/minio.log")"
}
kill_minio() { kill -9 "$minio_pid"; wait "$minio_pid"; } 2>/dev/null

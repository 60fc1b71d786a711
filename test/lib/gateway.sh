# Faulty gateways to the script's MinIO, and what lies in its bucket.
need minio

# gateway NAME: starts programs/gateway.py, which tells its faults. Its URL is in $T/NAME.url.
gateway() {
  python3 -S "$PROGRAMS/gateway.py" "$minio_address" "$T/$1" 2>>"$T/$1.err" &
  await test -s "$T/$1.url"
}
# objects: prints every key in the bucket.
objects() { AWS_ENDPOINT_URL=http://$minio_address s3_request GET "bucket?list-type=2" | grep -o '<Key>[^<]*' | cut -c6-; }
# uploads: counts the unfinished uploads, in the server's own files.
uploads() { find "$T/minio/.minio.sys/multipart" -name xl.meta 2>/dev/null | wc -l; }

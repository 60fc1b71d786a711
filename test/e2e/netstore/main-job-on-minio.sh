#!/bin/bash
# The main job drains to MinIO. It loses a rack, the server is killed and comes back, and a new allocation has only the bucket.
# Right: the job saves throughout, drains again after each fault, and ends with the state of an unbroken run.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" main-job minio
store_down() { kill_minio; }
store_up() { start_minio; }
start_minio
main_job "$S"

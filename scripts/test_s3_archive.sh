#!/usr/bin/env bash
# Runs the archive's end-to-end test against a MinIO server on loopback.
#
#   micromamba create -y -p /tmp/minio -c conda-forge minio-server
#   scripts/test_s3_archive.sh /tmp/minio/bin/minio [PORT]
set -euo pipefail
minio=$(realpath "$(command -v "${1:-minio}")")
port=${2:-9100}
cd "$(dirname "$0")/.."

data_directory=$(mktemp -d)
mkdir "$data_directory/rubicon" # The bucket.
export MINIO_ROOT_USER=rubicon-test MINIO_ROOT_PASSWORD=rubicon-test-secret NO_PROXY=127.0.0.1
MINIO_UPDATE=off MINIO_BROWSER=off "$minio" server --quiet --address "127.0.0.1:$port" \
  --certs-dir "$data_directory/.certificates" "$data_directory" &
server_id=$!
trap 'kill "$server_id" && wait "$server_id"; rm -rf "$data_directory"' EXIT

RUBICON_TEST_S3_ENDPOINT="http://127.0.0.1:$port" cargo test --workspace --locked --test cli archive:: -- --ignored

#!/usr/bin/env bash
# Rewrites crates/rubicon-client/tests/proofs_v2 from a new devnet, after a change to an unreleased format.
# Usage: scripts/create_proof_fixtures.sh PATH_TO_RUBICON_BINARY FREE_PORT
set -euo pipefail
rubicon=$(realpath "${1:?expected the path of the rubicon binary}")
port=${2:?expected a free port}
output_directory=$(realpath "$(dirname "$0")/../crates/rubicon-client/tests/proofs_v2")
temporary_directory=$(mktemp -d)
cd "$temporary_directory"
export RUBICON_STATE_DIR=state
"$rubicon" devnet --shards 2 --validators 1 --data-dir chain --api-port "$port" > log &
devnet_pid=$!
trap 'kill $devnet_pid; wait; rm -r "$temporary_directory"' EXIT
until grep -q '^ready' log; do
    kill -0 $devnet_pid
    sleep 0.2
done

run_client() { "$rubicon" "$@" --api "http://127.0.0.1:$port"; }
closed=$("$rubicon" address chain/accounts/1.key)
run_client close --from chain/accounts/1.key --yes
read -r _ payment_id < <(run_client pay --from chain/accounts/0.key --to "$closed" --amount 5)
run_client receipt "$payment_id" > "$output_directory/bounced.json"
run_client balance "$closed" --proof > "$output_directory/balance.json"
run_client balance "$("$rubicon" keygen --output absent.key)" --proof > "$output_directory/absent.json"
cp chain/genesis.json "$output_directory"

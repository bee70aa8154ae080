#!/usr/bin/env bash
# Prints one line for each load of independent wallets, and for each SDK. Needs Linux, 24 cores, jq,
# and the builds of clients/python/check.sh and clients/typescript/check.sh.
#
# Usage: bench-clients.sh RUBICON_EXECUTABLE
set -euo pipefail

rubicon=$(realpath "$1")
cd "$(dirname "$0")/.."
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT

run_wallets() {
  scripts/bench-wallets.sh "$rubicon" --duration-scale 0.7 --report "$directory/report.json" --wallets "$@" >"$directory/log"
  jq -r --arg load "$*" --arg memory "$(grep -o 'gateway: peak RSS [0-9]* MiB' "$directory/log")" '
    .phases[-1] | .classes.retail as $class | (.cpu_s_by_role | map_values(1e7 * . / $class.good | round / 10)) as $us
    | "\($load): \($class.good - $class.settled) unsettled, p99 \($class.latency_ms.p99) ms, collators \($us.collator) us, gateway \($us.gateway) us, \($memory)"
  ' "$directory/report.json"
}

run_wallets grpc --wallet-connections 18000
run_wallets http2 --wallet-connections 18000
run_wallets http1 --wallet-connections 8000 --rate 4000
run_wallets http1 --wallet-connections 8000 --rate 4000 --wallet-reads

"$rubicon" devnet --data-dir "$directory/devnet" >"$directory/log" &
timeout 60 bash -c 'until grep -q ^ready "$0"; do sleep 0.2; done' "$directory/log"
flags=("$directory/devnet/accounts" --api http://127.0.0.1:7700 --payments 200000)
echo "Python: $(target/python/bin/python clients/python/benchmark.py "${flags[@]}")"
echo "TypeScript: $(node clients/typescript/dist/benchmark.js "${flags[@]}")"

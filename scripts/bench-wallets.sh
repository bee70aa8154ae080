#!/usr/bin/env bash
# Runs workloads/wallets.toml against a default gateway that has 8 cores to itself. Needs Linux and 24 cores.
#
# Usage: bench-wallets.sh RUBICON_EXECUTABLE BENCH_FLAGS...
set -euo pipefail

rubicon=$1
workload=$(dirname "$0")/../workloads/wallets.toml
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT

cat >"$directory/hosts.toml" <<HOSTS
[[host]]
name = "edge"
address = "127.0.0.1"
cores = 8
roles = ["gateway"]

[[host]]
name = "chain"
address = "127.0.0.1"
first_port = 7800
cores = 10
roles = ["collator", "verifier"]
HOSTS
"$rubicon" genesis --hosts "$directory/hosts.toml" --output "$directory/chain" --workload "$workload" \
  --indexers 0 --archivers 0 >/dev/null
taskset -c 0-7 "$rubicon" host "$directory/chain" --name edge >"$directory/edge.log" &
taskset -c 8-17 "$rubicon" host "$directory/chain" --name chain >"$directory/chain.log" &
timeout 60 bash -c 'until grep -q ^ready "$0"; do sleep 0.2; done' "$directory/edge.log"
taskset -c "18-$(($(nproc) - 1))" "$rubicon" bench "$workload" --api http://127.0.0.1:7700 \
  --audit-signature-interval 16 "${@:2}"

#!/bin/sh
# Usage: fuzz/run.sh [SECONDS [TARGET...]]
# Writes the seed inputs, and runs each target on one core. Needs `cargo install --locked cargo-fuzz`.
set -eu
cd "$(dirname "$0")/.."
seconds=${1:-600}
[ $# -eq 0 ] || shift
targets=${*:-$(cargo fuzz list)}

cargo run --locked --example write_fuzz_seeds -- fuzz/corpus
mkdir -p fuzz/corpus/v1 fuzz/corpus/legacy_data fuzz/artifacts
tar -xzf crates/rubicon/tests/fixtures/chain-0.3.0.tar.gz -C fuzz/corpus/v1
cp fuzz/corpus/v1/proofs/* fuzz/corpus/evidence
cp fuzz/corpus/v1/chain/genesis.json fuzz/corpus/master_data
cp fuzz/corpus/v1/chain/genesis_state/* fuzz/corpus/legacy_data

# The targets use the dependency versions of the main workspace.
cp Cargo.lock fuzz
flags="--sanitizer none --codegen-units 16"
# shellcheck disable=SC2086
cargo fuzz build $flags
# shellcheck disable=SC2086
printf '%s\n' $targets | xargs -P "${JOBS:-2}" -I TARGET sh -c \
    "nice cargo fuzz run $flags TARGET -- -max_total_time=$seconds -max_len=65536 -timeout=10 \
    2> fuzz/artifacts/TARGET.log"

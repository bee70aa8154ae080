#!/usr/bin/env bash
# Lints and compiles the TypeScript SDK, packs it, and tests it against devnets.
# One test shares a store with the wheel that clients/python/check.sh installs, so run that first.
# Usage: clients/typescript/check.sh PATH_TO_RUBICON_BINARY [NODE_TEST_OPTION...]
set -euo pipefail
RUBICON=$(realpath "${1:?expected the path of the rubicon binary}")
cd "$(dirname "$0")"
PACKAGE_PROJECT=$PWD/../../target/typescript-package
PACKAGE_PYTHON=$PWD/../../target/python-package/bin/python
export RUBICON PACKAGE_PROJECT PACKAGE_PYTHON
install_options=(--ignore-scripts --no-audit --no-fund --prefer-offline)

npm ci "${install_options[@]}"
npm run --silent lint

rm -rf dist "$PACKAGE_PROJECT"
mkdir -p "$PACKAGE_PROJECT"
npm pack --loglevel warn --pack-destination "$PACKAGE_PROJECT"
(cd "$PACKAGE_PROJECT" && echo '{}' >package.json && npm install "${install_options[@]}" ./*.tgz)

# Each file has its own devnet.
node --test --test-concurrency=$(($(nproc) >= 8 ? 4 : 2)) --test-reporter=spec "${@:2}" dist/tests/*.test.js

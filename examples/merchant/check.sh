#!/usr/bin/env bash
# Lints, compiles and tests the example against a devnet. clients/typescript/check.sh builds its SDK, so run that first.
# Usage: examples/merchant/check.sh PATH_TO_RUBICON_BINARY
set -euo pipefail
RUBICON=$(realpath "${1:?expected the path of the rubicon binary}")
export RUBICON
cd "$(dirname "$0")"
npm ci --ignore-scripts --no-audit --no-fund --prefer-offline
npm run --silent lint
npm run --silent build
node --test --test-reporter=spec dist/tests/*.test.js

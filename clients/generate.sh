#!/usr/bin/env bash
# Rewrites the SDKs' generated types from rubicon.proto and from the binary's /openapi.json.
# Usage: clients/generate.sh PATH_TO_RUBICON_BINARY
set -euo pipefail
binary=${1:?expected the path of the rubicon binary}
export UPDATE_GENERATED=1
"$(dirname "$0")/python/check.sh" "$binary" tests/test_generated.py
"$(dirname "$0")/typescript/check.sh" "$binary" --test-name-pattern='generated types'

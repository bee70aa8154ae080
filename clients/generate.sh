#!/usr/bin/env bash
# Rewrites the SDKs' generated types from rubicon.proto and from the binary's /openapi.json.
# Usage: clients/generate.sh PATH_TO_RUBICON_BINARY
set -euo pipefail
export UPDATE_GENERATED=1
"$(dirname "$0")/python/check.sh" "${1:?expected the path of the rubicon binary}" tests/test_generated.py

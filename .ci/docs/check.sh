#!/usr/bin/env bash
# Lints, type-checks and tests check_docs.py, and runs it on the repository.
# Usage: .ci/docs/check.sh [--write-index]
set -euo pipefail
cd "$(dirname "$0")"
environment=../../target/python-docs
python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check --editable '.[test]'
"$environment/bin/ruff" format --quiet --check .
"$environment/bin/ruff" check --quiet .
"$environment/bin/mypy" --no-error-summary
"$environment/bin/pytest" --quiet
"$environment/bin/python" check_docs.py ../.. "$@"

#!/usr/bin/env bash
# Called as `mock_node.sh ROLE --config FILE`. Runs the script that a test has put beside FILE.
source "$(dirname "$3")/script"

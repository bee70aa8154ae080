"""Types generated from the API's definition by `tests/test_generated.py`."""

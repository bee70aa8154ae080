# sdk-5: the Python client raised the wrong exceptions

**Found by** an independent model that tested the clients.

**How it showed.** Behind an HTTP/1.0 proxy, `watch_account` raised `JSONDecodeError` when the gateway died inside an event. By reading, `submit_payment` raised `KeyError` after sending a body without `id`, and `from_body` refused `reference_hex`.

**Cause.** Each path assumed what the client itself produces: whole lines, an id, a text reference.

**Fix.** A partial event is an `ApiError`. A missing id is computed, and `reference_hex` is read.

**Test.** `test_stream_that_ends_inside_an_event_raises_api_error`, `test_body_without_an_id_has_a_result_after_an_error` and `test_reference_that_is_no_text_can_be_cosigned` in clients/python/tests/test_gateway_faults.py, which failed before the fix.

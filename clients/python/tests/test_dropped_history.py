"""A cursor into dropped blocks raises an error that a retry loop does not catch."""

import io
import json
from unittest.mock import patch

import pytest

from rubicon_pay import ApiError, Client, HistoryDroppedError


def test_statement_and_events_raise_the_resume_point() -> None:
    error = {"error": "history_dropped", "message": "", "resume_height": 7, "resume_cursor": "ab"}
    bodies = ['{"chain_id": "00"}', json.dumps(error), f"event: error\ndata: {json.dumps(error)}\n"]
    responses = [io.BytesIO(body.encode()) for body in bodies]
    with patch("urllib.request.urlopen", side_effect=responses):
        client = Client()
        with pytest.raises(HistoryDroppedError) as page_error:
            client.get_statement("address", cursor="cd")
        with pytest.raises(HistoryDroppedError) as event_error:
            next(client.watch_account("address", "cd"))
    for raised in page_error.value, event_error.value:
        assert (raised.resume_height, raised.resume_cursor) == (7, "ab")
        assert not isinstance(raised, ApiError)

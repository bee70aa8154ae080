"""The exceptions of calls to a gateway."""

from .actions import JsonObject


class ApiError(Exception):
    """A request got no answer. A payment in it may still execute."""


class AccessError(ApiError):
    """A read needs a token that is valid and covers it (`docs/operations/privacy.md`)."""


class HistoryDroppedError(Exception):
    """A recovery has undone statement entries. It is no ApiError, because a retry cannot help.

    Discard the entries whose `height` is above `resume_height`, and resume from `resume_cursor`.
    """

    def __init__(self, answer: JsonObject) -> None:
        """Read the gateway's `history_dropped` error."""
        super().__init__(answer["message"])
        self.resume_height: int = answer["resume_height"]
        self.resume_cursor: str = answer["resume_cursor"]


class IdempotencyConflictError(ValueError):
    """The idempotency key is stored with another account, action, reference or max_fee."""

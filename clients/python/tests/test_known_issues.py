"""Expected failures for the README's known issues."""

import pytest

from test_gateway_faults import ADDRESS, MockGateway, gateway

__all__ = ["gateway"]


class KnownIssueError(AssertionError):
    """The failure that a known issue causes. A failed set-up raises any other exception."""


@pytest.mark.xfail(strict=True, raises=KnownIssueError)
def test_two_clients_prepare_different_payments_in_version_3(gateway: MockGateway) -> None:
    """clients-4: without a nonce, no signed field is random if the caller sets the reference."""
    first, second = (
        gateway.create_client().prepare_action(ADDRESS, [ADDRESS], [(ADDRESS, 5)], "rent")
        for _ in range(2)
    )
    if first["id"] == second["id"]:
        raise KnownIssueError("two clients prepared the same payment")

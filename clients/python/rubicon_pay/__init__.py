"""The Rubicon Pay SDK. `rubicon_pay.payer` pays with idempotency keys, and alone imports gRPC."""

from .actions import Action, Burn, Close, JsonObject, Mint, SetForwarding, SetKeys, Transfers
from .addresses import decode_address, encode_address, get_address, get_fee_pool, read_key_file
from .client import Client
from .delegation import Authorize, Capture, Freeze, Grant, Refund, Revoke, Seize, Unfreeze, Void
from .errors import AccessError, ApiError, HistoryDroppedError, IdempotencyConflictError
from .orders import Order, Signer
from .payment import Payment
from .receipts import ProofError, verify_receipt

__all__ = [
    "AccessError",
    "Action",
    "ApiError",
    "Authorize",
    "Burn",
    "Capture",
    "Client",
    "Close",
    "Freeze",
    "Grant",
    "HistoryDroppedError",
    "IdempotencyConflictError",
    "JsonObject",
    "Mint",
    "Order",
    "Payment",
    "ProofError",
    "Refund",
    "Revoke",
    "Seize",
    "SetForwarding",
    "SetKeys",
    "Signer",
    "Transfers",
    "Unfreeze",
    "Void",
    "decode_address",
    "encode_address",
    "get_address",
    "get_fee_pool",
    "read_key_file",
    "verify_receipt",
]

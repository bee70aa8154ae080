"""The Rubicon Pay SDK. `rubicon_pay.payer` pays with idempotency keys, and alone imports gRPC."""

from .actions import Action, Burn, Close, JsonObject, Mint, SetForwarding, SetKeys
from .addresses import decode_address, encode_address, get_address, get_fee_pool, read_key_file
from .client import Client
from .errors import ApiError, HistoryDroppedError, IdempotencyConflictError
from .orders import Order, Signer
from .payment import Payment
from .receipts import ProofError, verify_receipt

__all__ = [
    "Action",
    "ApiError",
    "Burn",
    "Client",
    "Close",
    "HistoryDroppedError",
    "IdempotencyConflictError",
    "JsonObject",
    "Mint",
    "Order",
    "Payment",
    "ProofError",
    "SetForwarding",
    "SetKeys",
    "Signer",
    "decode_address",
    "encode_address",
    "get_address",
    "get_fee_pool",
    "read_key_file",
    "verify_receipt",
]

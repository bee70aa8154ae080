"""Pays `order-N` for each N in a range, with the amount N + 1, and prints each result."""

import sys
from pathlib import Path

from rubicon_pay import Order, Signer, read_key_file
from rubicon_pay.payer import Payer

url, store_path, key_path, recipient, start, end = sys.argv[1:]
signer = Signer(read_key_file(Path(key_path)))
indexes = range(int(start), int(end))
with Payer(store_path, url, timeout_s=180) as payer:
    for result in payer.pay_all(Order(f"order-{n}", signer, [(recipient, n + 1)]) for n in indexes):
        print(result.idempotency_key, result.status, result.id, flush=True)

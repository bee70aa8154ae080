"""A gRPC client of one gateway that records every answer. Its types come from reflection."""

from collections.abc import Iterator
from typing import Any
from urllib.parse import urlsplit

import grpc
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message_factory import GetMessageClass
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)

from .payments import Json, encode_content, encode_signatures, has_valid_signature
from .record import EventWriter, get_time_ms

CALL_TIMEOUT_S = 25
PAYMENTS_PER_REQUEST = 7
# A host that loses power does not close its connections.
CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.initial_reconnect_backoff_ms", 200),
    ("grpc.max_reconnect_backoff_ms", 500),
]


def encode_payment(payment: Json | None) -> bytes:
    """Returns the signed payment, or malformed bytes for `None`."""
    return encode_content(payment) + encode_signatures(payment) if payment else b"\x01\x00"


def convert_result(result: Any) -> Json:
    """Returns a `PaymentResult` with the field names and values of the HTTP API."""
    answer = {name: getattr(result, name) for name in ("index", "shard", "height", "master_height")}
    for name, prefix in [("status", "PAYMENT_STATUS_"), ("reason", "REASON_")]:
        values = result.DESCRIPTOR.fields_by_name[name].enum_type.values_by_number
        answer[name] = values[getattr(result, name)].name.removeprefix(prefix).lower()
    answer["retry_after_ms"] = result.retry_after_ms or None
    answer["is_credit_unproved"] = result.is_credit_unproved
    answer["bounced_transfers"] = list(result.bounced_transfers)
    if answer["status"] in ("settled", "bounced"):
        answer["settled_master_height"] = result.settled_master_height
    return answer


class GrpcClient:
    def __init__(self, url: str, writer: EventWriter) -> None:
        self.url = url
        self.writer = writer
        channel = grpc.insecure_channel(urlsplit(url).netloc, CHANNEL_OPTIONS)
        pool = DescriptorPool(ProtoReflectionDescriptorDatabase(channel))

        def load_message_type(name: str) -> Any:
            return GetMessageClass(pool.FindMessageTypeByName(f"rubicon.v1.{name}"))

        self.submit_request = load_message_type("SubmitRequest")
        self.status_request = load_message_type("GetStatusRequest")
        self.submit: Any = channel.stream_stream(
            "/rubicon.v1.Rubicon/Submit",
            self.submit_request.SerializeToString,
            load_message_type("SubmitResponse").FromString,
        )
        self.get_status: Any = channel.unary_unary(
            "/rubicon.v1.Rubicon/GetStatus",
            self.status_request.SerializeToString,
            load_message_type("PaymentResult").FromString,
        )
        self.routing_request = load_message_type("WatchRoutingRequest")
        self.watch_routing: Any = channel.unary_stream(
            "/rubicon.v1.Rubicon/WatchRouting",
            self.routing_request.SerializeToString,
            load_message_type("MasterSummary").FromString,
        )

    def read_master_proof(self) -> bytes:
        """Returns the encoded master state with its proof, or no bytes if the call failed."""
        call = self.watch_routing(self.routing_request(proof_only=True), timeout=5)
        try:
            return next((bytes(summary.proof) for summary in call), b"")
        except grpc.RpcError:
            return b""
        finally:
            call.cancel()

    def submit_stream(
        self,
        chain_id: str,
        payments: list[Json | None],
        wait: str,
        is_ordered: bool,
        min_next_sequences: dict[str, int],
    ) -> list[Json]:
        """Sends `payments` on one stream and half-closes it. Returns the results that arrived.

        `is_ordered` states that these are the first copies of a sender's only pending payments,
        in sequence order. `min_next_sequences` is by payment id, and has all of them or none.
        Only the first request names the chain.
        """

        def list_requests() -> Iterator[Any]:
            for start in range(0, len(payments), PAYMENTS_PER_REQUEST):
                batch = payments[start : start + PAYMENTS_PER_REQUEST]
                yield self.submit_request(
                    chain_id=b"" if start else bytes.fromhex(chain_id),
                    wait_level=f"WAIT_LEVEL_{wait.upper()}",
                    payments=map(encode_payment, batch),
                    min_next_sequences=[
                        min_next_sequences[payment["id"]]
                        for payment in batch
                        if payment and min_next_sequences
                    ],
                )

        sent_ms, code, results = get_time_ms(), "OK", []
        by_index = dict(enumerate(payments))
        try:
            for response in self.submit(list_requests(), timeout=CALL_TIMEOUT_S):
                for answer in map(convert_result, response.results):
                    results.append(answer)
                    if payment := by_index.get(answer["index"]):
                        self.record_result(payment, "stream", sent_ms, answer, wait)
        except grpc.RpcError as error:
            code = error.code().name
        self.writer.write_event(
            "stream",
            sent_ms=sent_ms,
            code=code,
            wait=wait,
            is_ordered=is_ordered,
            senders=[payment and payment["from"] for payment in payments],
            results=results,
        )
        return results

    def read_status(self, payment: Json) -> None:
        request = self.status_request(locator={"payment": encode_payment(payment)})
        sent_ms = get_time_ms()
        try:
            answer = convert_result(self.get_status(request, timeout=CALL_TIMEOUT_S))
        except grpc.RpcError as error:
            answer = {"error": error.code().name}
        self.record_result(payment, "grpc_status", sent_ms, answer)

    def record_result(
        self, payment: Json, request: str, sent_ms: int, answer: Json, wait: str | None = None
    ) -> None:
        is_forged = answer.get("status") == "refused" and not has_valid_signature(payment)
        fields = {"id": payment["id"], "request": request, "wait": wait, "is_forged": is_forged}
        self.writer.write_event(
            "result", gateway=self.url, sent_ms=sent_ms, answer=answer, **fields
        )

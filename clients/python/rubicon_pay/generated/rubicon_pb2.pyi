from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class WaitLevel(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    WAIT_LEVEL_SETTLED: _ClassVar[WaitLevel]
    WAIT_LEVEL_DEBITED: _ClassVar[WaitLevel]

class PaymentStatus(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    PAYMENT_STATUS_UNKNOWN: _ClassVar[PaymentStatus]
    PAYMENT_STATUS_PENDING: _ClassVar[PaymentStatus]
    PAYMENT_STATUS_DEBITED: _ClassVar[PaymentStatus]
    PAYMENT_STATUS_SETTLED: _ClassVar[PaymentStatus]
    PAYMENT_STATUS_FAILED: _ClassVar[PaymentStatus]
    PAYMENT_STATUS_EXPIRED: _ClassVar[PaymentStatus]
    PAYMENT_STATUS_SUPERSEDED: _ClassVar[PaymentStatus]
    PAYMENT_STATUS_REFUSED: _ClassVar[PaymentStatus]
    PAYMENT_STATUS_PRUNED: _ClassVar[PaymentStatus]
    PAYMENT_STATUS_BOUNCED: _ClassVar[PaymentStatus]

class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    REASON_NONE: _ClassVar[Reason]
    REASON_MALFORMED: _ClassVar[Reason]
    REASON_WRONG_CHAIN: _ClassVar[Reason]
    REASON_WRONG_SHARD: _ClassVar[Reason]
    REASON_BAD_SIGNATURE: _ClassVar[Reason]
    REASON_SEQUENCE_TOO_HIGH: _ClassVar[Reason]
    REASON_UNSAFE_ADDRESS: _ClassVar[Reason]
    REASON_DROPPED: _ClassVar[Reason]
    REASON_NOT_PERMITTED: _ClassVar[Reason]
    REASON_ACCOUNT_FROZEN: _ClassVar[Reason]
    REASON_UNKNOWN_SENDER: _ClassVar[Reason]
    REASON_LIFETIME_TOO_LONG: _ClassVar[Reason]
    REASON_EXPIRING: _ClassVar[Reason]
    REASON_SEQUENCE_GAP: _ClassVar[Reason]
    REASON_SEQUENCE_PENDING: _ClassVar[Reason]
    REASON_DESTINATION_CONGESTED: _ClassVar[Reason]
    REASON_OVERLOADED: _ClassVar[Reason]
    REASON_UNAVAILABLE: _ClassVar[Reason]
    REASON_HISTORY_UNAVAILABLE: _ClassVar[Reason]
    REASON_FEE_TOO_HIGH: _ClassVar[Reason]
    REASON_INSUFFICIENT_FUNDS: _ClassVar[Reason]
    REASON_SENDER_CLOSED: _ClassVar[Reason]
    REASON_INVALID_OPERATION: _ClassVar[Reason]
    REASON_HOLD_EXPIRED: _ClassVar[Reason]
    REASON_LIMIT_EXCEEDED: _ClassVar[Reason]
    REASON_TOO_MANY_HOLDS: _ClassVar[Reason]
    REASON_TOO_MANY_GRANTS: _ClassVar[Reason]
    REASON_NO_ACTIVE_GRANT: _ClassVar[Reason]
    REASON_NOT_FROZEN: _ClassVar[Reason]

class EntryKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ENTRY_KIND_UNSPECIFIED: _ClassVar[EntryKind]
    ENTRY_KIND_DEBIT: _ClassVar[EntryKind]
    ENTRY_KIND_CREDIT: _ClassVar[EntryKind]
    ENTRY_KIND_FORWARD: _ClassVar[EntryKind]
    ENTRY_KIND_BOUNCE: _ClassVar[EntryKind]
    ENTRY_KIND_MINT: _ClassVar[EntryKind]
    ENTRY_KIND_BURN: _ClassVar[EntryKind]

class IndexerState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    INDEXER_STATE_UNREACHABLE: _ClassVar[IndexerState]
    INDEXER_STATE_OK: _ClassVar[IndexerState]
    INDEXER_STATE_LAGGING: _ClassVar[IndexerState]
    INDEXER_STATE_HALTED: _ClassVar[IndexerState]

class ArchiverState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ARCHIVER_STATE_UNREACHABLE: _ClassVar[ArchiverState]
    ARCHIVER_STATE_OK: _ClassVar[ArchiverState]
    ARCHIVER_STATE_FAILING: _ClassVar[ArchiverState]
WAIT_LEVEL_SETTLED: WaitLevel
WAIT_LEVEL_DEBITED: WaitLevel
PAYMENT_STATUS_UNKNOWN: PaymentStatus
PAYMENT_STATUS_PENDING: PaymentStatus
PAYMENT_STATUS_DEBITED: PaymentStatus
PAYMENT_STATUS_SETTLED: PaymentStatus
PAYMENT_STATUS_FAILED: PaymentStatus
PAYMENT_STATUS_EXPIRED: PaymentStatus
PAYMENT_STATUS_SUPERSEDED: PaymentStatus
PAYMENT_STATUS_REFUSED: PaymentStatus
PAYMENT_STATUS_PRUNED: PaymentStatus
PAYMENT_STATUS_BOUNCED: PaymentStatus
REASON_NONE: Reason
REASON_MALFORMED: Reason
REASON_WRONG_CHAIN: Reason
REASON_WRONG_SHARD: Reason
REASON_BAD_SIGNATURE: Reason
REASON_SEQUENCE_TOO_HIGH: Reason
REASON_UNSAFE_ADDRESS: Reason
REASON_DROPPED: Reason
REASON_NOT_PERMITTED: Reason
REASON_ACCOUNT_FROZEN: Reason
REASON_UNKNOWN_SENDER: Reason
REASON_LIFETIME_TOO_LONG: Reason
REASON_EXPIRING: Reason
REASON_SEQUENCE_GAP: Reason
REASON_SEQUENCE_PENDING: Reason
REASON_DESTINATION_CONGESTED: Reason
REASON_OVERLOADED: Reason
REASON_UNAVAILABLE: Reason
REASON_HISTORY_UNAVAILABLE: Reason
REASON_FEE_TOO_HIGH: Reason
REASON_INSUFFICIENT_FUNDS: Reason
REASON_SENDER_CLOSED: Reason
REASON_INVALID_OPERATION: Reason
REASON_HOLD_EXPIRED: Reason
REASON_LIMIT_EXCEEDED: Reason
REASON_TOO_MANY_HOLDS: Reason
REASON_TOO_MANY_GRANTS: Reason
REASON_NO_ACTIVE_GRANT: Reason
REASON_NOT_FROZEN: Reason
ENTRY_KIND_UNSPECIFIED: EntryKind
ENTRY_KIND_DEBIT: EntryKind
ENTRY_KIND_CREDIT: EntryKind
ENTRY_KIND_FORWARD: EntryKind
ENTRY_KIND_BOUNCE: EntryKind
ENTRY_KIND_MINT: EntryKind
ENTRY_KIND_BURN: EntryKind
INDEXER_STATE_UNREACHABLE: IndexerState
INDEXER_STATE_OK: IndexerState
INDEXER_STATE_LAGGING: IndexerState
INDEXER_STATE_HALTED: IndexerState
ARCHIVER_STATE_UNREACHABLE: ArchiverState
ARCHIVER_STATE_OK: ArchiverState
ARCHIVER_STATE_FAILING: ArchiverState

class SubmitRequest(_message.Message):
    __slots__ = ("chain_id", "wait_level", "payments", "shard", "include_evidence", "min_next_sequences", "clients")
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    WAIT_LEVEL_FIELD_NUMBER: _ClassVar[int]
    PAYMENTS_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_EVIDENCE_FIELD_NUMBER: _ClassVar[int]
    MIN_NEXT_SEQUENCES_FIELD_NUMBER: _ClassVar[int]
    CLIENTS_FIELD_NUMBER: _ClassVar[int]
    chain_id: bytes
    wait_level: WaitLevel
    payments: _containers.RepeatedScalarFieldContainer[bytes]
    shard: int
    include_evidence: bool
    min_next_sequences: _containers.RepeatedScalarFieldContainer[int]
    clients: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, chain_id: _Optional[bytes] = ..., wait_level: _Optional[_Union[WaitLevel, str]] = ..., payments: _Optional[_Iterable[bytes]] = ..., shard: _Optional[int] = ..., include_evidence: _Optional[bool] = ..., min_next_sequences: _Optional[_Iterable[int]] = ..., clients: _Optional[_Iterable[int]] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ("results", "evidence")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    EVIDENCE_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[PaymentResult]
    evidence: bytes
    def __init__(self, results: _Optional[_Iterable[_Union[PaymentResult, _Mapping]]] = ..., evidence: _Optional[bytes] = ...) -> None: ...

class PaymentResult(_message.Message):
    __slots__ = ("index", "status", "reason", "retry_after_ms", "shard", "height", "master_height", "settled_master_height", "id", "bounced_transfers", "is_credit_unproved", "fee", "logical_time", "evidence", "superseding_id")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    SETTLED_MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    BOUNCED_TRANSFERS_FIELD_NUMBER: _ClassVar[int]
    IS_CREDIT_UNPROVED_FIELD_NUMBER: _ClassVar[int]
    FEE_FIELD_NUMBER: _ClassVar[int]
    LOGICAL_TIME_FIELD_NUMBER: _ClassVar[int]
    EVIDENCE_FIELD_NUMBER: _ClassVar[int]
    SUPERSEDING_ID_FIELD_NUMBER: _ClassVar[int]
    index: int
    status: PaymentStatus
    reason: Reason
    retry_after_ms: int
    shard: int
    height: int
    master_height: int
    settled_master_height: int
    id: bytes
    bounced_transfers: _containers.RepeatedScalarFieldContainer[int]
    is_credit_unproved: bool
    fee: int
    logical_time: int
    evidence: bytes
    superseding_id: bytes
    def __init__(self, index: _Optional[int] = ..., status: _Optional[_Union[PaymentStatus, str]] = ..., reason: _Optional[_Union[Reason, str]] = ..., retry_after_ms: _Optional[int] = ..., shard: _Optional[int] = ..., height: _Optional[int] = ..., master_height: _Optional[int] = ..., settled_master_height: _Optional[int] = ..., id: _Optional[bytes] = ..., bounced_transfers: _Optional[_Iterable[int]] = ..., is_credit_unproved: _Optional[bool] = ..., fee: _Optional[int] = ..., logical_time: _Optional[int] = ..., evidence: _Optional[bytes] = ..., superseding_id: _Optional[bytes] = ...) -> None: ...

class SubmitPaymentRequest(_message.Message):
    __slots__ = ("chain_id", "wait_level", "payment")
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    WAIT_LEVEL_FIELD_NUMBER: _ClassVar[int]
    PAYMENT_FIELD_NUMBER: _ClassVar[int]
    chain_id: bytes
    wait_level: WaitLevel
    payment: bytes
    def __init__(self, chain_id: _Optional[bytes] = ..., wait_level: _Optional[_Union[WaitLevel, str]] = ..., payment: _Optional[bytes] = ...) -> None: ...

class PaymentLocator(_message.Message):
    __slots__ = ("id", "shard", "sender", "payment")
    ID_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    SENDER_FIELD_NUMBER: _ClassVar[int]
    PAYMENT_FIELD_NUMBER: _ClassVar[int]
    id: bytes
    shard: int
    sender: bytes
    payment: bytes
    def __init__(self, id: _Optional[bytes] = ..., shard: _Optional[int] = ..., sender: _Optional[bytes] = ..., payment: _Optional[bytes] = ...) -> None: ...

class GetStatusRequest(_message.Message):
    __slots__ = ("locator", "from_indexer", "include_evidence")
    LOCATOR_FIELD_NUMBER: _ClassVar[int]
    FROM_INDEXER_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_EVIDENCE_FIELD_NUMBER: _ClassVar[int]
    locator: PaymentLocator
    from_indexer: bool
    include_evidence: bool
    def __init__(self, locator: _Optional[_Union[PaymentLocator, _Mapping]] = ..., from_indexer: _Optional[bool] = ..., include_evidence: _Optional[bool] = ...) -> None: ...

class GetSettlementRequest(_message.Message):
    __slots__ = ("shard", "source_shard", "source_height", "source_master_height", "recipients", "first_lt", "end_lt")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    SOURCE_SHARD_FIELD_NUMBER: _ClassVar[int]
    SOURCE_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    SOURCE_MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    RECIPIENTS_FIELD_NUMBER: _ClassVar[int]
    FIRST_LT_FIELD_NUMBER: _ClassVar[int]
    END_LT_FIELD_NUMBER: _ClassVar[int]
    shard: int
    source_shard: int
    source_height: int
    source_master_height: int
    recipients: _containers.RepeatedScalarFieldContainer[bytes]
    first_lt: int
    end_lt: int
    def __init__(self, shard: _Optional[int] = ..., source_shard: _Optional[int] = ..., source_height: _Optional[int] = ..., source_master_height: _Optional[int] = ..., recipients: _Optional[_Iterable[bytes]] = ..., first_lt: _Optional[int] = ..., end_lt: _Optional[int] = ...) -> None: ...

class GetSettlementResponse(_message.Message):
    __slots__ = ("evidence",)
    EVIDENCE_FIELD_NUMBER: _ClassVar[int]
    evidence: bytes
    def __init__(self, evidence: _Optional[bytes] = ...) -> None: ...

class GetAccountRequest(_message.Message):
    __slots__ = ("address", "include_proof", "reader_height", "allow_stale")
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_PROOF_FIELD_NUMBER: _ClassVar[int]
    READER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_FIELD_NUMBER: _ClassVar[int]
    address: bytes
    include_proof: bool
    reader_height: int
    allow_stale: bool
    def __init__(self, address: _Optional[bytes] = ..., include_proof: _Optional[bool] = ..., reader_height: _Optional[int] = ..., allow_stale: _Optional[bool] = ...) -> None: ...

class GetAccountResponse(_message.Message):
    __slots__ = ("exists", "balance", "next_sequence", "is_closed", "account", "shard", "height", "master_height", "proof", "header", "chain_time_ms", "available", "is_frozen")
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    NEXT_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    IS_CLOSED_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    PROOF_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    CHAIN_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    AVAILABLE_FIELD_NUMBER: _ClassVar[int]
    IS_FROZEN_FIELD_NUMBER: _ClassVar[int]
    exists: bool
    balance: int
    next_sequence: int
    is_closed: bool
    account: bytes
    shard: int
    height: int
    master_height: int
    proof: bytes
    header: FinalHeader
    chain_time_ms: int
    available: int
    is_frozen: bool
    def __init__(self, exists: _Optional[bool] = ..., balance: _Optional[int] = ..., next_sequence: _Optional[int] = ..., is_closed: _Optional[bool] = ..., account: _Optional[bytes] = ..., shard: _Optional[int] = ..., height: _Optional[int] = ..., master_height: _Optional[int] = ..., proof: _Optional[bytes] = ..., header: _Optional[_Union[FinalHeader, _Mapping]] = ..., chain_time_ms: _Optional[int] = ..., available: _Optional[int] = ..., is_frozen: _Optional[bool] = ...) -> None: ...

class GetAccountsRequest(_message.Message):
    __slots__ = ("addresses", "reader_height")
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    READER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    addresses: _containers.RepeatedScalarFieldContainer[bytes]
    reader_height: int
    def __init__(self, addresses: _Optional[_Iterable[bytes]] = ..., reader_height: _Optional[int] = ...) -> None: ...

class GetAccountsResponse(_message.Message):
    __slots__ = ("evidence",)
    EVIDENCE_FIELD_NUMBER: _ClassVar[int]
    evidence: bytes
    def __init__(self, evidence: _Optional[bytes] = ...) -> None: ...

class FinalHeader(_message.Message):
    __slots__ = ("header", "master_height", "master_proof")
    HEADER_FIELD_NUMBER: _ClassVar[int]
    MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MASTER_PROOF_FIELD_NUMBER: _ClassVar[int]
    header: bytes
    master_height: int
    master_proof: bytes
    def __init__(self, header: _Optional[bytes] = ..., master_height: _Optional[int] = ..., master_proof: _Optional[bytes] = ...) -> None: ...

class GetReceiptRequest(_message.Message):
    __slots__ = ("locator",)
    LOCATOR_FIELD_NUMBER: _ClassVar[int]
    locator: PaymentLocator
    def __init__(self, locator: _Optional[_Union[PaymentLocator, _Mapping]] = ...) -> None: ...

class Receipt(_message.Message):
    __slots__ = ("result", "payment", "evidence")
    RESULT_FIELD_NUMBER: _ClassVar[int]
    PAYMENT_FIELD_NUMBER: _ClassVar[int]
    EVIDENCE_FIELD_NUMBER: _ClassVar[int]
    result: PaymentResult
    payment: bytes
    evidence: bytes
    def __init__(self, result: _Optional[_Union[PaymentResult, _Mapping]] = ..., payment: _Optional[bytes] = ..., evidence: _Optional[bytes] = ...) -> None: ...

class GetChainInfoRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ChainInfo(_message.Message):
    __slots__ = ("chain_id", "shard_count", "genesis_json", "collator_urls", "gateway_urls", "indexer_urls", "outcome_window_ms", "test_topology_json", "test_accounts_json", "indexer_shards", "collator_keys", "member_sites")
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    GENESIS_JSON_FIELD_NUMBER: _ClassVar[int]
    COLLATOR_URLS_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_URLS_FIELD_NUMBER: _ClassVar[int]
    INDEXER_URLS_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    TEST_TOPOLOGY_JSON_FIELD_NUMBER: _ClassVar[int]
    TEST_ACCOUNTS_JSON_FIELD_NUMBER: _ClassVar[int]
    INDEXER_SHARDS_FIELD_NUMBER: _ClassVar[int]
    COLLATOR_KEYS_FIELD_NUMBER: _ClassVar[int]
    MEMBER_SITES_FIELD_NUMBER: _ClassVar[int]
    chain_id: bytes
    shard_count: int
    genesis_json: str
    collator_urls: _containers.RepeatedScalarFieldContainer[str]
    gateway_urls: _containers.RepeatedScalarFieldContainer[str]
    indexer_urls: _containers.RepeatedScalarFieldContainer[str]
    outcome_window_ms: int
    test_topology_json: str
    test_accounts_json: str
    indexer_shards: _containers.RepeatedScalarFieldContainer[int]
    collator_keys: _containers.RepeatedScalarFieldContainer[bytes]
    member_sites: _containers.RepeatedCompositeFieldContainer[MemberSite]
    def __init__(self, chain_id: _Optional[bytes] = ..., shard_count: _Optional[int] = ..., genesis_json: _Optional[str] = ..., collator_urls: _Optional[_Iterable[str]] = ..., gateway_urls: _Optional[_Iterable[str]] = ..., indexer_urls: _Optional[_Iterable[str]] = ..., outcome_window_ms: _Optional[int] = ..., test_topology_json: _Optional[str] = ..., test_accounts_json: _Optional[str] = ..., indexer_shards: _Optional[_Iterable[int]] = ..., collator_keys: _Optional[_Iterable[bytes]] = ..., member_sites: _Optional[_Iterable[_Union[MemberSite, _Mapping]]] = ...) -> None: ...

class MemberSite(_message.Message):
    __slots__ = ("member_key", "site")
    MEMBER_KEY_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    member_key: bytes
    site: str
    def __init__(self, member_key: _Optional[bytes] = ..., site: _Optional[str] = ...) -> None: ...

class GetEpochStartsRequest(_message.Message):
    __slots__ = ("first_epoch",)
    FIRST_EPOCH_FIELD_NUMBER: _ClassVar[int]
    first_epoch: int
    def __init__(self, first_epoch: _Optional[int] = ...) -> None: ...

class GetEpochStartsResponse(_message.Message):
    __slots__ = ("starts",)
    STARTS_FIELD_NUMBER: _ClassVar[int]
    starts: bytes
    def __init__(self, starts: _Optional[bytes] = ...) -> None: ...

class GetStallReasonsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetStallReasonsResponse(_message.Message):
    __slots__ = ("reasons",)
    REASONS_FIELD_NUMBER: _ClassVar[int]
    reasons: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, reasons: _Optional[_Iterable[str]] = ...) -> None: ...

class SubmitConfigChangeRequest(_message.Message):
    __slots__ = ("change",)
    CHANGE_FIELD_NUMBER: _ClassVar[int]
    change: bytes
    def __init__(self, change: _Optional[bytes] = ...) -> None: ...

class SubmitConfigChangeResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class WatchRoutingRequest(_message.Message):
    __slots__ = ("owner_changes_only", "include_headers", "proof_only")
    OWNER_CHANGES_ONLY_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_HEADERS_FIELD_NUMBER: _ClassVar[int]
    PROOF_ONLY_FIELD_NUMBER: _ClassVar[int]
    owner_changes_only: bool
    include_headers: bool
    proof_only: bool
    def __init__(self, owner_changes_only: _Optional[bool] = ..., include_headers: _Optional[bool] = ..., proof_only: _Optional[bool] = ...) -> None: ...

class MasterSummary(_message.Message):
    __slots__ = ("master_height", "time_ms", "shards", "proof")
    MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    PROOF_FIELD_NUMBER: _ClassVar[int]
    master_height: int
    time_ms: int
    shards: _containers.RepeatedCompositeFieldContainer[ShardSummary]
    proof: bytes
    def __init__(self, master_height: _Optional[int] = ..., time_ms: _Optional[int] = ..., shards: _Optional[_Iterable[_Union[ShardSummary, _Mapping]]] = ..., proof: _Optional[bytes] = ...) -> None: ...

class ShardSummary(_message.Message):
    __slots__ = ("shard", "owner", "term", "height", "chain_time_ms", "finalized_at", "backlog_count", "open_range_count", "header", "external_count", "internal_count", "is_congested", "is_queue_stalled")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    CHAIN_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    FINALIZED_AT_FIELD_NUMBER: _ClassVar[int]
    BACKLOG_COUNT_FIELD_NUMBER: _ClassVar[int]
    OPEN_RANGE_COUNT_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    EXTERNAL_COUNT_FIELD_NUMBER: _ClassVar[int]
    INTERNAL_COUNT_FIELD_NUMBER: _ClassVar[int]
    IS_CONGESTED_FIELD_NUMBER: _ClassVar[int]
    IS_QUEUE_STALLED_FIELD_NUMBER: _ClassVar[int]
    shard: int
    owner: int
    term: int
    height: int
    chain_time_ms: int
    finalized_at: int
    backlog_count: int
    open_range_count: int
    header: bytes
    external_count: int
    internal_count: int
    is_congested: bool
    is_queue_stalled: bool
    def __init__(self, shard: _Optional[int] = ..., owner: _Optional[int] = ..., term: _Optional[int] = ..., height: _Optional[int] = ..., chain_time_ms: _Optional[int] = ..., finalized_at: _Optional[int] = ..., backlog_count: _Optional[int] = ..., open_range_count: _Optional[int] = ..., header: _Optional[bytes] = ..., external_count: _Optional[int] = ..., internal_count: _Optional[int] = ..., is_congested: _Optional[bool] = ..., is_queue_stalled: _Optional[bool] = ...) -> None: ...

class ExportBlocksRequest(_message.Message):
    __slots__ = ("shard", "from_height", "follow", "headers_only", "to_height", "include_proof", "include_source_slices")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    FROM_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_FIELD_NUMBER: _ClassVar[int]
    HEADERS_ONLY_FIELD_NUMBER: _ClassVar[int]
    TO_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_PROOF_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_SOURCE_SLICES_FIELD_NUMBER: _ClassVar[int]
    shard: int
    from_height: int
    follow: bool
    headers_only: bool
    to_height: int
    include_proof: bool
    include_source_slices: bool
    def __init__(self, shard: _Optional[int] = ..., from_height: _Optional[int] = ..., follow: _Optional[bool] = ..., headers_only: _Optional[bool] = ..., to_height: _Optional[int] = ..., include_proof: _Optional[bool] = ..., include_source_slices: _Optional[bool] = ...) -> None: ...

class ExportedBlock(_message.Message):
    __slots__ = ("shard", "height", "master_height", "certified_at_ms", "header", "trace", "finalized_at_ms", "signer_count", "master_proof", "source_slices")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    CERTIFIED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    TRACE_FIELD_NUMBER: _ClassVar[int]
    FINALIZED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    SIGNER_COUNT_FIELD_NUMBER: _ClassVar[int]
    MASTER_PROOF_FIELD_NUMBER: _ClassVar[int]
    SOURCE_SLICES_FIELD_NUMBER: _ClassVar[int]
    shard: int
    height: int
    master_height: int
    certified_at_ms: int
    header: bytes
    trace: bytes
    finalized_at_ms: int
    signer_count: int
    master_proof: bytes
    source_slices: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, shard: _Optional[int] = ..., height: _Optional[int] = ..., master_height: _Optional[int] = ..., certified_at_ms: _Optional[int] = ..., header: _Optional[bytes] = ..., trace: _Optional[bytes] = ..., finalized_at_ms: _Optional[int] = ..., signer_count: _Optional[int] = ..., master_proof: _Optional[bytes] = ..., source_slices: _Optional[_Iterable[bytes]] = ...) -> None: ...

class GetMasterBlockRequest(_message.Message):
    __slots__ = ("height",)
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    height: int
    def __init__(self, height: _Optional[int] = ...) -> None: ...

class GetMasterBlockResponse(_message.Message):
    __slots__ = ("height", "block")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    BLOCK_FIELD_NUMBER: _ClassVar[int]
    height: int
    block: bytes
    def __init__(self, height: _Optional[int] = ..., block: _Optional[bytes] = ...) -> None: ...

class GetTraceRequest(_message.Message):
    __slots__ = ("id", "pending")
    ID_FIELD_NUMBER: _ClassVar[int]
    PENDING_FIELD_NUMBER: _ClassVar[int]
    id: bytes
    pending: _containers.RepeatedCompositeFieldContainer[PendingMessage]
    def __init__(self, id: _Optional[bytes] = ..., pending: _Optional[_Iterable[_Union[PendingMessage, _Mapping]]] = ...) -> None: ...

class PendingMessage(_message.Message):
    __slots__ = ("account", "source_shard", "source_height", "source_master_height", "logical_time")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    SOURCE_SHARD_FIELD_NUMBER: _ClassVar[int]
    SOURCE_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    SOURCE_MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    LOGICAL_TIME_FIELD_NUMBER: _ClassVar[int]
    account: bytes
    source_shard: int
    source_height: int
    source_master_height: int
    logical_time: int
    def __init__(self, account: _Optional[bytes] = ..., source_shard: _Optional[int] = ..., source_height: _Optional[int] = ..., source_master_height: _Optional[int] = ..., logical_time: _Optional[int] = ...) -> None: ...

class LedgerEntry(_message.Message):
    __slots__ = ("kind", "payment_id", "account", "counterparty", "amount", "fee", "reference", "outcome", "shard", "height", "master_height", "logical_time", "chain_time_ms", "emitted_amount", "id", "balance", "transfers", "action", "hold_id", "held_amount", "hold_duration_s", "grant_id", "refunded_payment_id")
    KIND_FIELD_NUMBER: _ClassVar[int]
    PAYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    COUNTERPARTY_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    FEE_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    LOGICAL_TIME_FIELD_NUMBER: _ClassVar[int]
    CHAIN_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    EMITTED_AMOUNT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    TRANSFERS_FIELD_NUMBER: _ClassVar[int]
    ACTION_FIELD_NUMBER: _ClassVar[int]
    HOLD_ID_FIELD_NUMBER: _ClassVar[int]
    HELD_AMOUNT_FIELD_NUMBER: _ClassVar[int]
    HOLD_DURATION_S_FIELD_NUMBER: _ClassVar[int]
    GRANT_ID_FIELD_NUMBER: _ClassVar[int]
    REFUNDED_PAYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    kind: EntryKind
    payment_id: bytes
    account: bytes
    counterparty: bytes
    amount: int
    fee: int
    reference: bytes
    outcome: str
    shard: int
    height: int
    master_height: int
    logical_time: int
    chain_time_ms: int
    emitted_amount: int
    id: bytes
    balance: int
    transfers: _containers.RepeatedCompositeFieldContainer[EntryTransfer]
    action: str
    hold_id: bytes
    held_amount: int
    hold_duration_s: int
    grant_id: bytes
    refunded_payment_id: bytes
    def __init__(self, kind: _Optional[_Union[EntryKind, str]] = ..., payment_id: _Optional[bytes] = ..., account: _Optional[bytes] = ..., counterparty: _Optional[bytes] = ..., amount: _Optional[int] = ..., fee: _Optional[int] = ..., reference: _Optional[bytes] = ..., outcome: _Optional[str] = ..., shard: _Optional[int] = ..., height: _Optional[int] = ..., master_height: _Optional[int] = ..., logical_time: _Optional[int] = ..., chain_time_ms: _Optional[int] = ..., emitted_amount: _Optional[int] = ..., id: _Optional[bytes] = ..., balance: _Optional[int] = ..., transfers: _Optional[_Iterable[_Union[EntryTransfer, _Mapping]]] = ..., action: _Optional[str] = ..., hold_id: _Optional[bytes] = ..., held_amount: _Optional[int] = ..., hold_duration_s: _Optional[int] = ..., grant_id: _Optional[bytes] = ..., refunded_payment_id: _Optional[bytes] = ...) -> None: ...

class EntryTransfer(_message.Message):
    __slots__ = ("recipient", "amount")
    RECIPIENT_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    recipient: bytes
    amount: int
    def __init__(self, recipient: _Optional[bytes] = ..., amount: _Optional[int] = ...) -> None: ...

class PaymentTrace(_message.Message):
    __slots__ = ("result", "entries", "is_complete", "pending", "related_entries", "may_lack_related_entries")
    RESULT_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    IS_COMPLETE_FIELD_NUMBER: _ClassVar[int]
    PENDING_FIELD_NUMBER: _ClassVar[int]
    RELATED_ENTRIES_FIELD_NUMBER: _ClassVar[int]
    MAY_LACK_RELATED_ENTRIES_FIELD_NUMBER: _ClassVar[int]
    result: PaymentResult
    entries: _containers.RepeatedCompositeFieldContainer[LedgerEntry]
    is_complete: bool
    pending: _containers.RepeatedCompositeFieldContainer[PendingMessage]
    related_entries: _containers.RepeatedCompositeFieldContainer[LedgerEntry]
    may_lack_related_entries: bool
    def __init__(self, result: _Optional[_Union[PaymentResult, _Mapping]] = ..., entries: _Optional[_Iterable[_Union[LedgerEntry, _Mapping]]] = ..., is_complete: _Optional[bool] = ..., pending: _Optional[_Iterable[_Union[PendingMessage, _Mapping]]] = ..., related_entries: _Optional[_Iterable[_Union[LedgerEntry, _Mapping]]] = ..., may_lack_related_entries: _Optional[bool] = ...) -> None: ...

class GetStatementRequest(_message.Message):
    __slots__ = ("address", "cursor", "limit", "newest_first", "from_time_ms", "to_time_ms", "reference")
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    NEWEST_FIRST_FIELD_NUMBER: _ClassVar[int]
    FROM_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TO_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    address: bytes
    cursor: bytes
    limit: int
    newest_first: bool
    from_time_ms: int
    to_time_ms: int
    reference: bytes
    def __init__(self, address: _Optional[bytes] = ..., cursor: _Optional[bytes] = ..., limit: _Optional[int] = ..., newest_first: _Optional[bool] = ..., from_time_ms: _Optional[int] = ..., to_time_ms: _Optional[int] = ..., reference: _Optional[bytes] = ...) -> None: ...

class StatementPage(_message.Message):
    __slots__ = ("entries", "next_cursor", "has_more", "height", "gaps", "opening_balance", "closing_balance", "chain_time_ms", "is_lagging", "is_period_complete")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    GAPS_FIELD_NUMBER: _ClassVar[int]
    OPENING_BALANCE_FIELD_NUMBER: _ClassVar[int]
    CLOSING_BALANCE_FIELD_NUMBER: _ClassVar[int]
    CHAIN_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    IS_LAGGING_FIELD_NUMBER: _ClassVar[int]
    IS_PERIOD_COMPLETE_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[LedgerEntry]
    next_cursor: bytes
    has_more: bool
    height: int
    gaps: _containers.RepeatedCompositeFieldContainer[HistoryGap]
    opening_balance: int
    closing_balance: int
    chain_time_ms: int
    is_lagging: bool
    is_period_complete: bool
    def __init__(self, entries: _Optional[_Iterable[_Union[LedgerEntry, _Mapping]]] = ..., next_cursor: _Optional[bytes] = ..., has_more: _Optional[bool] = ..., height: _Optional[int] = ..., gaps: _Optional[_Iterable[_Union[HistoryGap, _Mapping]]] = ..., opening_balance: _Optional[int] = ..., closing_balance: _Optional[int] = ..., chain_time_ms: _Optional[int] = ..., is_lagging: _Optional[bool] = ..., is_period_complete: _Optional[bool] = ...) -> None: ...

class HistoryGap(_message.Message):
    __slots__ = ("first_master_height", "last_master_height")
    FIRST_MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    LAST_MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    first_master_height: int
    last_master_height: int
    def __init__(self, first_master_height: _Optional[int] = ..., last_master_height: _Optional[int] = ...) -> None: ...

class WatchAccountRequest(_message.Message):
    __slots__ = ("address", "cursor", "send_heartbeats")
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    SEND_HEARTBEATS_FIELD_NUMBER: _ClassVar[int]
    address: bytes
    cursor: bytes
    send_heartbeats: bool
    def __init__(self, address: _Optional[bytes] = ..., cursor: _Optional[bytes] = ..., send_heartbeats: _Optional[bool] = ...) -> None: ...

class WatchFeedRequest(_message.Message):
    __slots__ = ("accounts", "all_accounts", "cursor", "from_time_ms")
    ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    ALL_ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    FROM_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    accounts: bytes
    all_accounts: bool
    cursor: bytes
    from_time_ms: int
    def __init__(self, accounts: _Optional[bytes] = ..., all_accounts: _Optional[bool] = ..., cursor: _Optional[bytes] = ..., from_time_ms: _Optional[int] = ...) -> None: ...

class FeedPage(_message.Message):
    __slots__ = ("entries", "next_cursor", "retry_cursor", "retract_above_master_height", "complete_before_ms")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    RETRY_CURSOR_FIELD_NUMBER: _ClassVar[int]
    RETRACT_ABOVE_MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_BEFORE_MS_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[LedgerEntry]
    next_cursor: bytes
    retry_cursor: bytes
    retract_above_master_height: int
    complete_before_ms: int
    def __init__(self, entries: _Optional[_Iterable[_Union[LedgerEntry, _Mapping]]] = ..., next_cursor: _Optional[bytes] = ..., retry_cursor: _Optional[bytes] = ..., retract_above_master_height: _Optional[int] = ..., complete_before_ms: _Optional[int] = ...) -> None: ...

class GetIndexerStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetIndexerStatusResponse(_message.Message):
    __slots__ = ("indexers",)
    INDEXERS_FIELD_NUMBER: _ClassVar[int]
    indexers: _containers.RepeatedCompositeFieldContainer[IndexerStatus]
    def __init__(self, indexers: _Optional[_Iterable[_Union[IndexerStatus, _Mapping]]] = ...) -> None: ...

class IndexerStatus(_message.Message):
    __slots__ = ("url", "shards", "state", "master_height", "lag_ms", "archivers")
    URL_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    LAG_MS_FIELD_NUMBER: _ClassVar[int]
    ARCHIVERS_FIELD_NUMBER: _ClassVar[int]
    url: str
    shards: int
    state: IndexerState
    master_height: int
    lag_ms: int
    archivers: _containers.RepeatedCompositeFieldContainer[ArchiverStatus]
    def __init__(self, url: _Optional[str] = ..., shards: _Optional[int] = ..., state: _Optional[_Union[IndexerState, str]] = ..., master_height: _Optional[int] = ..., lag_ms: _Optional[int] = ..., archivers: _Optional[_Iterable[_Union[ArchiverStatus, _Mapping]]] = ...) -> None: ...

class ArchiverStatus(_message.Message):
    __slots__ = ("name", "state", "master_height", "incomplete_height_count")
    NAME_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    MASTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_HEIGHT_COUNT_FIELD_NUMBER: _ClassVar[int]
    name: str
    state: ArchiverState
    master_height: int
    incomplete_height_count: int
    def __init__(self, name: _Optional[str] = ..., state: _Optional[_Union[ArchiverState, str]] = ..., master_height: _Optional[int] = ..., incomplete_height_count: _Optional[int] = ...) -> None: ...

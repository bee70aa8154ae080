// The fields of the HTTP API that the explorer reads. 64-bit amounts are decimal strings.

interface ShardStatus {
  shard: number; height: number; age_ms: number; state: string; owner: number;
  payment_count: number; backlog_count: number; open_range_count: number;
}
interface ChainStatus {
  name: string; chain_id: string; validator_count: number; master_height: number; time_ms: number;
  shards: ShardStatus[]; indexers: { state: string }[]; archivers: { state: string }[];
}
interface Currency { code: string; decimals: number }
interface ChainParameters {
  fee: string;
  money: { issuer: { address: string } | null; fee_account: string | null; currency: Currency | null };
}
interface BlockId { shard: number; height: number }
interface StateBlock extends BlockId { chain_time_ms: number }
interface Supply { supply: string; genesis_supply: string; minted: string; burned: string; block: StateBlock }
type Sample = Record<string, number>;
interface Transfer { to: string; amount: string }
interface Forwarding { to: string; share_basis_points: number }
interface KeySet { threshold: number; keys: string[] }
interface GrantTerms { key: string; limit: string; period_s: number; to?: string; expires_at_ms?: number }
interface Referenced { reference?: string; reference_hex?: string }
interface Payment extends Referenced {
  id: string; from: string; sequence: number; sequence_decimal?: string; expires_at_ms: number;
  transfers?: Transfer[]; close?: boolean; forwarding?: Forwarding; mint?: Transfer; burn?: string; set_keys?: KeySet;
  authorize?: Transfer & { duration_s: number; capture_keys?: KeySet }; capture?: Transfer & { hold_id: string }; void?: { hold_id: string };
  refund?: Transfer & { payment_id: string }; grant?: GrantTerms; revoke?: { key: string }; grant_id?: string;
  freeze?: boolean; unfreeze?: boolean; seize?: Transfer;
}
interface Entry extends Referenced, StateBlock {
  id: string; kind: string; action?: string; payment_id: string; account: string; counterparty?: string;
  amount: string; fee: string; change: string; balance?: string; transfers?: Transfer[]; outcome: string; held_amount?: string;
}
interface Statement {
  entries: Entry[]; next_cursor: string; has_more: boolean; is_lagging: boolean; chain_time_ms: number; gaps: number[][];
}
interface Trace { entries: Entry[]; related_entries: Entry[]; is_complete: boolean; may_lack_related_entries: boolean }
interface PaymentStatus extends BlockId {
  status: string; message: string; reason?: string; is_debited: boolean | null; is_credit_unproved?: boolean;
  bounced_transfers?: number[]; fee?: string; superseding_id?: string; last_refusal?: string; payment?: Payment;
}
interface Account extends StateBlock {
  exists: boolean; balance: string; is_closed: boolean; forwarding?: Forwarding; key_set?: KeySet; available: string;
  holds: (Transfer & { id: string; expires_at_ms: number })[]; grants: (GrantTerms & { id: string; remaining: string })[];
  freeze?: Referenced & { id: string; frozen_at_ms: number };
}
type MessageSource =
  | { type: "external"; payment: Payment }
  | { type: "internal"; transfer: { payment_id: string; kind: string; hops: number; amount: string } };
interface Block extends BlockId {
  hash: string; master_height: number;
  header: { chain_time_ms: number; external_count: number; internal_count: number };
  position: { open_ranges: { account: string; pending_count: number; from: { master_height: number } }[] };
  groups: { slots: { account: string; messages: { outcome: string; source: MessageSource }[] }[] }[];
}

/** The empty string renders nothing. */
type Content = Node | string;
/** `subject` names the data in an error. `load` is called again for as long as the page is open. */
interface Section { subject: string; load(signal: AbortSignal): Promise<Content[]> }
interface Page { title: string; sections: Section[] }

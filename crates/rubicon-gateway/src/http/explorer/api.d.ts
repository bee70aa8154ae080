// The fields of the HTTP API that the explorer reads. 64-bit amounts are decimal strings.

interface ShardStatus {
  shard: number; height: number; age_ms: number; state: string; owner: number;
  payment_count: number; backlog_count: number; open_range_count: number;
}
interface ChainStatus {
  name: string; chain_id: string; validator_count: number; master_height: number;
  shards: ShardStatus[]; indexers: { state: string }[];
}
type Sample = Record<string, number>;
interface Transfer { to: string; amount: string }
interface Entry {
  kind: string; payment_id: string; account: string; counterparty?: string; amount: string; fee: string;
  change: string; balance?: string; transfers?: Transfer[]; reference?: string; reference_hex?: string;
  outcome: string; shard: number; height: number; chain_time_ms: number;
}
interface Statement { entries: Entry[]; next_cursor: string; has_more: boolean; is_lagging: boolean; gaps: number[][] }
interface Trace { entries: Entry[]; is_complete: boolean }
interface PaymentResult {
  status: string; message: string; reason?: string; is_debited: boolean | null; shard: number; height: number;
}
interface Account {
  exists: boolean; balance: string; is_closed: boolean; shard: number; height: number; chain_time_ms: number;
}
interface BlockMessage {
  lt: number; outcome: string; source: { type: string; payment?: { id: string }; transfer?: { payment_id: string } };
}
interface Block {
  height: number; hash: string; master_height: number;
  header: { chain_time_ms: number; external_count: number; internal_count: number };
  position: { open_ranges: { account: string; pending_count: number; from: { master_height: number } }[] };
  groups: { slots: { account: string; messages: BlockMessage[] }[] }[];
}
type Content = Node | string;

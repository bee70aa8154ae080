//! The inputs of an audit.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_ledger::SignedPayment;
use rubicon_types::{Address, Hash, Revisions};

/// One observation about a shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// Some of the shard's accounts at genesis. All precede the first block. They are in order of
    /// creation, or in any order if that is the address order.
    OpeningBalances(Vec<(Address, u64)>),
    /// The next final block, starting at height 1.
    Block {
        /// The master block that finalized it.
        master_height: u64,
        /// The encoded [`BlockTrace`](rubicon_types::BlockTrace).
        trace: Bytes,
    },
    /// Final answers to payments whose senders are in the shard, before or after their blocks.
    Answers(Vec<ClientAnswer>),
    /// Balances that a server reported for the state after the latest block.
    Balances(Vec<(Address, u64)>),
    /// The chain's revisions so far. Each must precede the first block that uses it.
    Revisions(Revisions),
}

/// What a client knows for certain about a payment. Refusals are not final, and are not recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AnswerStatus {
    /// The debit was executed, and every recipient took its credit.
    Settled,
    /// The payment consumed its sequence number and moved no money.
    Failed,
    /// Final chain time has passed the expiry, and no block executed the payment.
    Expired,
    /// The sender's next sequence number has passed the payment's, and no block executed it.
    Superseded,
    /// The client never signed this id correctly, so no block may execute it.
    Forged,
    /// The debit and every credit were executed, and at least one credit bounced.
    Bounced,
    /// The debit was executed. Record it only if no later answer to the payment is recorded.
    Debited,
}

/// A final answer that a client received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClientAnswer {
    /// The payment's id.
    pub payment_id: Hash,
    /// The payment's [`sequence_owner`](SignedPayment::sequence_owner).
    pub sender: Address,
    /// The payment's sequence number.
    pub sequence: u64,
    /// The payment's expiry.
    pub expires_at_ms: u64,
    /// When the answer arrived, plus any amount by which the servers' clocks may be ahead of the
    /// client's. The answer must not precede the blocks that it reports. `u64::MAX` if unknown.
    pub received_at_ms: u64,
    /// The answer.
    pub status: AnswerStatus,
}

impl ClientAnswer {
    /// Describes the answer `status` to `payment`.
    pub fn new(payment: &SignedPayment, status: AnswerStatus, received_at_ms: u64) -> Self {
        Self {
            payment_id: *payment.id(),
            sender: payment.sequence_owner(),
            sequence: payment.sequence(),
            expires_at_ms: payment.expires_at_ms(),
            received_at_ms,
            status,
        }
    }
}

//! The payload of the payments executor's internal messages.

use rubicon_types::{Address, ByteReader, DecodeError, Hash};

/// The forwarding share that sends on a whole credit.
pub const FULL_SHARE_BASIS_POINTS: u16 = 10_000;

/// How the receiver treats a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransferKind {
    /// Bounces if the receiver is closed. Otherwise, if the receiver has a forwarding rule, `hops` is
    /// below [`MAX_FORWARD_HOPS`](crate::MAX_FORWARD_HOPS) and the share is at least 1, the share goes on as a credit with `hops + 1`.
    Credit = 0,
    /// A credit returned to its `sender`, with `hops` unchanged. Always accepted, never forwarded.
    Bounce = 1,
}

/// Money in flight to a message's destination: `kind:u8 hops:u8 payment_id:32 sender:32 amount:u64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// Credit or bounce.
    pub kind: TransferKind,
    /// The number of forwards since the payment.
    pub hops: u8,
    /// The originating payment.
    pub payment_id: Hash,
    /// The account that emitted this message.
    pub sender: Address,
    /// The amount.
    pub amount: u64,
}

impl Transfer {
    /// The size of the encoding.
    pub const ENCODED_BYTES: usize = 74;

    /// Encodes the transfer as a message payload.
    #[inline(always)]
    pub fn encode(&self) -> [u8; Self::ENCODED_BYTES] {
        let mut bytes = [0; Self::ENCODED_BYTES];
        bytes[0] = self.kind as u8;
        bytes[1] = self.hops;
        bytes[2..34].copy_from_slice(&self.payment_id.0);
        bytes[34..66].copy_from_slice(&self.sender.0);
        bytes[66..].copy_from_slice(&self.amount.to_le_bytes());
        bytes
    }

    /// Decodes a message payload.
    #[inline(always)]
    pub fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = ByteReader::new(payload);
        let transfer = Self {
            kind: match reader.read_u8()? {
                0 => TransferKind::Credit,
                1 => TransferKind::Bounce,
                kind => return Err(DecodeError(format!("unknown transfer kind {kind}"))),
            },
            hops: reader.read_u8()?,
            payment_id: Hash(*reader.read_array()?),
            sender: Address(*reader.read_array()?),
            amount: reader.read_u64()?,
        };
        reader.expect_end()?;
        Ok(transfer)
    }
}

//! Signed payments, the chain's external messages.
//!
//! ```text
//! content  = version:u8(1) flags:u8 sender:32 sequence:u64 expires_at_ms:u64
//!            reference_length:u8 reference action
//! action   = 0 count:u8 (recipient:32 amount:u64){count}     transfers
//!          | 1                                               close
//!          | 2 target:32 share_basis_points:u16              set forwarding
//! payment  = content signature:64
//! id       = BLAKE3(chain_id || content)
//! ```
//!
//! Integers are little-endian. Bit 0 of `flags` is `allow_gaps`. The signature covers the id
//! under [`PAYMENT_NAMESPACE`].

use bytes::Bytes;

use rubicon_types::{
    Address, ByteReader, DecodeError, Hash, PublicKey, SecretKey, Signature, SignatureCheck,
    verify_signatures, verify_signatures_with_library,
};

use crate::FULL_SHARE_BASIS_POINTS;

/// The signature namespace of payments.
pub const PAYMENT_NAMESPACE: &[u8] = b"rubicon-payment-v1";
/// The maximum number of transfers under one signature.
pub const MAX_TRANSFERS: usize = 255;
/// The maximum length of a payment's reference.
pub const MAX_REFERENCE_BYTES: usize = 32;
/// The size of the largest valid payment.
pub const MAX_PAYMENT_BYTES: usize =
    REFERENCE_OFFSET + MAX_REFERENCE_BYTES + 2 + MAX_TRANSFERS * RECIPIENT_BYTES + SIGNATURE_BYTES;

pub(crate) const VERSION: u8 = 1;
pub(crate) const ALLOW_GAPS: u8 = 1;
const SENDER_OFFSET: usize = 2;
const SEQUENCE_OFFSET: usize = 34;
const EXPIRY_OFFSET: usize = 42;
const REFERENCE_OFFSET: usize = 51;
const RECIPIENT_BYTES: usize = 40;
pub(crate) const SIGNATURE_BYTES: usize = 64;
pub(crate) const TRANSFERS_TAG: u8 = 0;
const CLOSE_TAG: u8 = 1;
const FORWARDING_TAG: u8 = 2;

/// One transfer of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipient {
    /// The account to credit.
    pub address: Address,
    /// The amount, at least 1.
    pub amount: u64,
}

/// What a payment does. It costs the chain's fee once per transfer, or once for the other actions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Debits the sender and emits one credit per recipient, in order.
    Transfers(Vec<Recipient>),
    /// Closes the sender for good: credits bounce. It can still pay out its balance.
    Close,
    /// Sends `floor(amount * share_basis_points / 10000)` of each later credit on to `target`.
    SetForwarding {
        /// The account that receives the share.
        target: Address,
        /// The share, at most 10,000. Zero removes the rule.
        share_basis_points: u16,
    },
}

/// The signed fields of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentContent {
    /// The paying account.
    pub sender: Address,
    /// The sender's next sequence number; an account starts at 0. Must be below `u64::MAX`.
    pub sequence: u64,
    /// Whether any sequence number from the sender's next upwards is accepted.
    pub allow_gaps: bool,
    /// The last chain time at which the payment may execute.
    pub expires_at_ms: u64,
    /// Free-form bytes for reconciliation, at most [`MAX_REFERENCE_BYTES`].
    pub reference: Vec<u8>,
    /// What the payment does.
    pub action: Action,
}

impl PaymentContent {
    /// Signs the content for the chain `chain_id`. Fails if a field is out of range.
    pub fn sign(&self, chain_id: &Hash, key: &SecretKey) -> Result<SignedPayment, DecodeError> {
        self.seal(chain_id, |id| key.sign(PAYMENT_NAMESPACE, &id.0))
    }

    /// Attaches the signature that `get_signature` returns for the payment's id, without verifying it.
    pub fn seal(
        &self,
        chain_id: &Hash,
        get_signature: impl FnOnce(&Hash) -> Signature,
    ) -> Result<SignedPayment, DecodeError> {
        let mut bytes = self.encode()?;
        validate_content(&mut ByteReader::new(&bytes))?;
        let id = Hash::of_prefixed(&chain_id.0, &bytes);
        bytes.extend_from_slice(&get_signature(&id).0);
        Ok(SignedPayment {
            bytes: bytes.into(),
            id,
        })
    }

    fn encode(&self) -> Result<Vec<u8>, DecodeError> {
        let encode_length = |name: &str, length: usize, limit: usize| match length <= limit {
            true => Ok(length as u8),
            false => Err(DecodeError(format!(
                "{name} is {length}; the limit is {limit}"
            ))),
        };
        let mut bytes = Vec::with_capacity(
            REFERENCE_OFFSET + self.reference.len() + 2 + RECIPIENT_BYTES + SIGNATURE_BYTES,
        );
        bytes.extend([VERSION, if self.allow_gaps { ALLOW_GAPS } else { 0 }]);
        bytes.extend(self.sender.0);
        bytes.extend(self.sequence.to_le_bytes());
        bytes.extend(self.expires_at_ms.to_le_bytes());
        bytes.push(encode_length(
            "reference length",
            self.reference.len(),
            MAX_REFERENCE_BYTES,
        )?);
        bytes.extend(&self.reference);
        match &self.action {
            Action::Transfers(recipients) => {
                bytes.extend([
                    TRANSFERS_TAG,
                    encode_length("transfer count", recipients.len(), MAX_TRANSFERS)?,
                ]);
                for recipient in recipients {
                    bytes.extend(recipient.address.0);
                    bytes.extend(recipient.amount.to_le_bytes());
                }
            }
            Action::Close => bytes.push(CLOSE_TAG),
            Action::SetForwarding {
                target,
                share_basis_points,
            } => {
                bytes.push(FORWARDING_TAG);
                bytes.extend(target.0);
                bytes.extend(share_basis_points.to_le_bytes());
            }
        }
        Ok(bytes)
    }
}

/// A well-formed payment and its id. The signature is not necessarily valid.
///
/// It is a view of the buffer that it was decoded from, and keeps that buffer alive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedPayment {
    bytes: Bytes,
    id: Hash,
}

impl SignedPayment {
    /// Decodes exactly one payment of the chain `chain_id`.
    pub fn decode(chain_id: &Hash, mut bytes: Bytes) -> Result<Self, DecodeError> {
        let payment = Self::decode_prefix(chain_id, &mut bytes)?;
        ByteReader::new(&bytes).expect_end()?;
        Ok(payment)
    }

    /// Decodes the payment at the start of `bytes`, and advances past it.
    pub fn decode_prefix(chain_id: &Hash, bytes: &mut Bytes) -> Result<Self, DecodeError> {
        let content = read_content(&mut ByteReader::new(bytes))?;
        Ok(Self {
            id: Hash::of_prefixed(&chain_id.0, content),
            bytes: bytes.split_to(content.len() + SIGNATURE_BYTES),
        })
    }

    /// Like [`decode`](Self::decode) for each of `encodings`, but computes the ids together.
    pub fn decode_many(chain_id: &Hash, encodings: Vec<Bytes>) -> Vec<Result<Self, DecodeError>> {
        // A malformed encoding gets an id too, which is discarded.
        let contents: Vec<_> = (encodings.iter())
            .map(|bytes| &bytes[..bytes.len().saturating_sub(SIGNATURE_BYTES)])
            .collect();
        let ids = Hash::of_many(&chain_id.0, &contents);
        let decode_payment = |(bytes, id): (Bytes, Hash)| {
            let mut reader = ByteReader::new(&bytes);
            read_content(&mut reader)?;
            reader.expect_end()?;
            Ok(Self { bytes, id })
        };
        encodings.into_iter().zip(ids).map(decode_payment).collect()
    }

    /// Reads the sender of an encoded payment without validating or hashing it, for routing.
    #[inline]
    pub fn peek_sender(bytes: &[u8]) -> Option<Address> {
        bytes
            .get(SENDER_OFFSET..)?
            .first_chunk()
            .copied()
            .map(Address)
    }

    /// The same payment as a view of `copy`, which must equal its encoding.
    pub fn move_to(&self, copy: Bytes) -> Self {
        assert!(copy == self.bytes, "the copy differs from the payment");
        Self {
            bytes: copy,
            id: self.id,
        }
    }

    /// The encoding, signature included.
    #[inline]
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The hash of the chain id and the content. It does not cover the signature.
    #[inline]
    pub fn id(&self) -> &Hash {
        &self.id
    }

    /// Reads the sequence number of an encoded payment without validating or hashing it.
    #[inline]
    pub fn peek_sequence(bytes: &[u8]) -> Option<u64> {
        let field = bytes.get(SEQUENCE_OFFSET..)?.first_chunk()?;
        Some(u64::from_le_bytes(*field))
    }

    /// The paying account.
    #[inline]
    pub fn sender(&self) -> Address {
        Address(self.read_array(SENDER_OFFSET))
    }

    /// See [`PaymentContent::sequence`].
    #[inline]
    pub fn sequence(&self) -> u64 {
        u64::from_le_bytes(self.read_array(SEQUENCE_OFFSET))
    }

    /// See [`PaymentContent::allow_gaps`].
    #[inline]
    pub fn allow_gaps(&self) -> bool {
        self.bytes[1] & ALLOW_GAPS != 0
    }

    /// See [`PaymentContent::expires_at_ms`].
    #[inline]
    pub fn expires_at_ms(&self) -> u64 {
        u64::from_le_bytes(self.read_array(EXPIRY_OFFSET))
    }

    /// See [`PaymentContent::reference`].
    pub fn reference(&self) -> &[u8] {
        &self.bytes[REFERENCE_OFFSET..self.action_offset()]
    }

    /// The transfers, without allocating. Empty for the other actions.
    #[inline]
    pub fn recipients(&self) -> impl ExactSizeIterator<Item = Recipient> + Clone + '_ {
        let offset = self.action_offset();
        let entries = match self.bytes[offset] {
            TRANSFERS_TAG => &self.bytes[offset + 2..self.bytes.len() - SIGNATURE_BYTES],
            _ => &[],
        };
        entries
            .as_chunks::<RECIPIENT_BYTES>()
            .0
            .iter()
            .map(|entry| Recipient {
                address: Address(*entry.first_chunk().expect("an entry has 40 bytes")),
                amount: u64::from_le_bytes(*entry.last_chunk().expect("an entry has 40 bytes")),
            })
    }

    /// The action. Allocates for transfers; see [`recipients`](Self::recipients).
    pub fn action(&self) -> Action {
        let offset = self.action_offset();
        match self.bytes[offset] {
            TRANSFERS_TAG => Action::Transfers(self.recipients().collect()),
            CLOSE_TAG => Action::Close,
            _ => Action::SetForwarding {
                target: Address(self.read_array(offset + 1)),
                share_basis_points: u16::from_le_bytes(self.read_array(offset + 33)),
            },
        }
    }

    /// The signature.
    #[inline]
    pub fn signature(&self) -> Signature {
        Signature(self.read_array(self.bytes.len() - SIGNATURE_BYTES))
    }

    /// Copies out the signed fields.
    pub fn to_content(&self) -> PaymentContent {
        PaymentContent {
            sender: self.sender(),
            sequence: self.sequence(),
            allow_gaps: self.allow_gaps(),
            expires_at_ms: self.expires_at_ms(),
            reference: self.reference().to_vec(),
            action: self.action(),
        }
    }

    #[inline]
    fn to_signature_check(&self) -> SignatureCheck<'_> {
        SignatureCheck {
            public_key: PublicKey(self.sender().0),
            message: &self.id.0,
            signature: self.signature(),
        }
    }

    #[inline]
    fn action_offset(&self) -> usize {
        REFERENCE_OFFSET + usize::from(self.bytes[REFERENCE_OFFSET - 1])
    }

    #[inline]
    fn read_array<const N: usize>(&self, offset: usize) -> [u8; N] {
        *self.bytes[offset..]
            .first_chunk()
            .expect("the layout was validated")
    }
}

impl AsRef<[u8]> for SignedPayment {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Whether every payment is signed by its sender, checked as one batch.
#[must_use]
pub fn verify_payments<'a>(payments: impl IntoIterator<Item = &'a SignedPayment>) -> bool {
    let checks = payments.into_iter().map(SignedPayment::to_signature_check);
    verify_signatures(PAYMENT_NAMESPACE, checks)
}

/// Gives the verdict of [`verify_payments`] from independent code, for a shard's owner.
#[must_use]
pub fn verify_payments_with_library<'a>(
    payments: impl IntoIterator<Item = &'a SignedPayment>,
) -> bool {
    let checks = payments.into_iter().map(SignedPayment::to_signature_check);
    verify_signatures_with_library(PAYMENT_NAMESPACE, checks)
}

/// Concatenates the encodings of `payments`.
pub fn encode_payments(payments: &[SignedPayment]) -> Bytes {
    let mut bytes = Vec::with_capacity(payments.iter().map(|payment| payment.bytes.len()).sum());
    payments
        .iter()
        .for_each(|payment| bytes.extend_from_slice(&payment.bytes));
    bytes.into()
}

/// Decodes a concatenation of payments, as views of `bytes`.
pub fn decode_payments(chain_id: &Hash, bytes: Bytes) -> Result<Vec<SignedPayment>, DecodeError> {
    let mut contents =
        Vec::with_capacity(bytes.len() / (REFERENCE_OFFSET + RECIPIENT_BYTES + SIGNATURE_BYTES));
    let mut reader = ByteReader::new(&bytes);
    while !reader.remaining().is_empty() {
        contents.push(read_content(&mut reader)?);
    }
    let ids = Hash::of_many(&chain_id.0, &contents);
    let mut remaining = bytes.clone();
    let create_payment = |(content, id): (&&[u8], Hash)| SignedPayment {
        bytes: remaining.split_to(content.len() + SIGNATURE_BYTES),
        id,
    };
    Ok(contents.iter().zip(ids).map(create_payment).collect())
}

/// Reads one payment, and returns it without its signature.
#[inline]
fn read_content<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8], DecodeError> {
    let start = reader.remaining();
    validate_content(reader)?;
    let content = &start[..start.len() - reader.remaining().len()];
    reader.read_bytes(SIGNATURE_BYTES)?;
    Ok(content)
}

fn validate_content(reader: &mut ByteReader<'_>) -> Result<(), DecodeError> {
    check_range("payment version", reader.read_u8()?, VERSION, VERSION)?;
    check_range("payment flags", reader.read_u8()?, 0, ALLOW_GAPS)?;
    reader.read_array::<32>()?;
    check_range("sequence", reader.read_u64()?, 0, u64::MAX - 1)?;
    reader.read_u64()?;
    let reference_length = check_range(
        "reference length",
        reader.read_u8()?.into(),
        0,
        MAX_REFERENCE_BYTES,
    )?;
    reader.read_bytes(reference_length)?;
    match check_range(
        "action tag",
        reader.read_u8()?,
        TRANSFERS_TAG,
        FORWARDING_TAG,
    )? {
        TRANSFERS_TAG => {
            for _ in 0..check_range("transfer count", reader.read_u8()?.into(), 1, MAX_TRANSFERS)? {
                reader.read_array::<32>()?;
                check_range("amount", reader.read_u64()?, 1, u64::MAX)?;
            }
        }
        FORWARDING_TAG => {
            reader.read_array::<32>()?;
            check_range(
                "share_basis_points",
                reader.read_u16()?,
                0,
                FULL_SHARE_BASIS_POINTS,
            )?;
        }
        _ => {}
    }
    Ok(())
}

#[inline]
fn check_range<T: PartialOrd + std::fmt::Display>(
    name: &str,
    value: T,
    minimum: T,
    maximum: T,
) -> Result<T, DecodeError> {
    if minimum <= value && value <= maximum {
        return Ok(value);
    }
    Err(DecodeError(format!(
        "{name} is {value}; expected {minimum} to {maximum}"
    )))
}

//! Signed payments, the chain's external messages.
//!
//! ```text
//! content  = version:u8(1) flags:u8 sender:32 sequence:u64 expires_at_ms:u64
//!            reference_length:u8 reference [max_fee:u64, if flags & 4]
//!            [nonce:u64, if flags & 16] action [signers:keys, if flags & 2]
//! action   = tag:u8 fields                 see the modules of `action`
//! keys     = count:u8 key:32{count}
//! payment  = content signature:64{one per signer, or 1}
//! id       = BLAKE3(chain_id || content)
//! ```
//!
//! Integers are little-endian. Bit 0 of `flags` is `allow_gaps`, and bit 3 selects a named [`Counter`].
//! Each signature covers the id under [`PAYMENT_NAMESPACE`]. The id covers the signers, so every
//! copy of a payment is equally authorized.

use bytes::Bytes;

use rubicon_types::{
    Address, ByteReader, DecodeError, Hash, PublicKey, Signature, SignatureCheck,
    verify_signatures, verify_signatures_with_library,
};

use crate::{
    Counter, MAX_KEYS, MAX_TRANSFERS, PaymentContent,
    action::{EncodedAction, RECIPIENT_BYTES, validate_action},
    content::{count_optional_bytes, validate_content},
};

/// The signature namespace of payments.
pub const PAYMENT_NAMESPACE: &[u8] = b"rubicon-payment-v1";
/// The maximum length of a payment's reference.
pub const MAX_REFERENCE_BYTES: usize = 64;
/// The size of the largest valid payment.
pub const MAX_PAYMENT_BYTES: usize = REFERENCE_OFFSET
    + MAX_REFERENCE_BYTES
    + 2 * size_of::<u64>()
    + 2
    + size_of::<Hash>()
    + MAX_TRANSFERS * RECIPIENT_BYTES
    + 1
    + MAX_KEYS * (size_of::<Address>() + SIGNATURE_BYTES);

pub(crate) const VERSION: u8 = 1;
pub(crate) const ALLOW_GAPS: u8 = 1;
pub(crate) const HAS_SIGNERS: u8 = 2;
pub(crate) const HAS_MAX_FEE: u8 = 4;
pub(crate) const HAS_NAMED_COUNTER: u8 = 8;
pub(crate) const HAS_NONCE: u8 = 16;
const SENDER_OFFSET: usize = 2;
const SEQUENCE_OFFSET: usize = 34;
const EXPIRY_OFFSET: usize = 42;
pub(crate) const REFERENCE_OFFSET: usize = 51;
pub(crate) const SIGNATURE_BYTES: usize = 64;

/// A well-formed payment and its id. The signature is not necessarily valid.
///
/// It is a view of the buffer that it was decoded from, and keeps that buffer alive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedPayment {
    pub(crate) bytes: Bytes,
    pub(crate) id: Hash,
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
        let (content, length) = read_content(&mut ByteReader::new(bytes))?;
        Ok(Self {
            id: Hash::of_prefixed(&chain_id.0, content),
            bytes: bytes.split_to(length),
        })
    }

    /// Like [`decode`](Self::decode) for each of `encodings`, but computes the ids together.
    pub fn decode_many(chain_id: &Hash, encodings: Vec<Bytes>) -> Vec<Result<Self, DecodeError>> {
        let mut results = Vec::with_capacity(encodings.len());
        let mut contents = Vec::with_capacity(encodings.len());
        for bytes in &encodings {
            let mut reader = ByteReader::new(bytes);
            let result = read_content(&mut reader);
            // A malformed encoding gets an id too, which is discarded.
            contents.push(result.as_ref().map_or(&[][..], |(content, _)| content));
            results.push(result.and_then(|_| reader.expect_end()));
        }
        let ids = Hash::of_many(&chain_id.0, &contents);
        (encodings.into_iter().zip(ids).zip(results))
            .map(|((bytes, id), result)| result.map(|()| Self { bytes, id }))
            .collect()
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

    /// Like [`peek_sender`](Self::peek_sender), for [`sequence_owner`](Self::sequence_owner).
    #[inline]
    pub fn peek_sequence_owner(bytes: &[u8]) -> Option<Address> {
        let sender = Self::peek_sender(bytes)?;
        Some(match bytes[1] & HAS_NAMED_COUNTER {
            0 => sender,
            _ => {
                validate_content(&mut ByteReader::new(bytes)).ok()?;
                let action = EncodedAction(&bytes[find_action_offset(bytes)..]);
                action.get_named_counter().derive_address(sender)
            }
        })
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

    /// The account on which the payment runs. Its signers may be another party; see [`Counter`].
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

    /// See [`PaymentContent::uses_key_sequence`].
    #[inline]
    pub fn uses_key_sequence(&self) -> bool {
        self.counter() == Counter::Keys
    }

    /// Whether the counter is another than [`Counter::Payments`].
    #[inline]
    pub fn has_named_counter(&self) -> bool {
        self.bytes[1] & HAS_NAMED_COUNTER != 0
    }

    /// The counter of the sender to which [`sequence`](Self::sequence) belongs.
    #[inline]
    pub fn counter(&self) -> Counter {
        match self.has_named_counter() {
            false => Counter::Payments,
            true => self.encoded_action().get_named_counter(),
        }
    }

    /// The [address](Counter::derive_address) of that counter. Only payments with equal values are ordered.
    #[inline(always)]
    pub fn sequence_owner(&self) -> Address {
        match self.has_named_counter() {
            false => self.sender(),
            true => self.counter().derive_address(self.sender()),
        }
    }

    /// See [`PaymentContent::max_fee`].
    #[inline]
    pub fn max_fee(&self) -> Option<u64> {
        (self.bytes[1] & HAS_MAX_FEE != 0)
            .then(|| u64::from_le_bytes(self.read_array(self.reference_end_offset())))
    }

    /// See [`PaymentContent::nonce`].
    pub fn nonce(&self) -> Option<u64> {
        (self.bytes[1] & HAS_NONCE != 0)
            .then(|| u64::from_le_bytes(self.read_array(self.action_offset() - size_of::<u64>())))
    }

    /// See [`PaymentContent::expires_at_ms`].
    #[inline]
    pub fn expires_at_ms(&self) -> u64 {
        u64::from_le_bytes(self.read_array(EXPIRY_OFFSET))
    }

    /// See [`PaymentContent::reference`].
    pub fn reference(&self) -> &[u8] {
        &self.bytes[REFERENCE_OFFSET..self.reference_end_offset()]
    }

    #[inline(always)]
    pub(crate) fn encoded_action(&self) -> EncodedAction<'_> {
        EncodedAction(&self.bytes[self.action_offset()..])
    }

    /// Whether the content lists the signers. Otherwise the sender's address is the only one.
    #[inline]
    pub fn has_signer_list(&self) -> bool {
        self.bytes[1] & HAS_SIGNERS != 0
    }

    /// The public keys of the signers, strictly ascending.
    #[inline]
    pub fn signers(&self) -> &[[u8; 32]] {
        match self.has_signer_list() {
            false => self.bytes[SENDER_OFFSET..SEQUENCE_OFFSET].as_chunks().0,
            true => self.read_signer_list(),
        }
    }

    #[inline(never)]
    fn read_signer_list(&self) -> &[[u8; 32]] {
        const SIGNER_BYTES: usize = size_of::<Address>() + SIGNATURE_BYTES;
        let mut reader = ByteReader::new(self.encoded_action().0);
        validate_action(&mut reader).expect("the layout was validated");
        let keys = &reader.remaining()[1..];
        &keys.as_chunks().0[..keys.len() / SIGNER_BYTES]
    }

    /// One signature per signer.
    #[inline]
    pub fn signatures(&self) -> &[[u8; SIGNATURE_BYTES]] {
        let offset = self.bytes.len() - self.signers().len() * SIGNATURE_BYTES;
        self.bytes[offset..].as_chunks().0
    }

    /// The signature of the only or last signer.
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
            uses_key_sequence: self.uses_key_sequence(),
            max_fee: self.max_fee(),
            nonce: self.nonce(),
            expires_at_ms: self.expires_at_ms(),
            reference: self.reference().to_vec(),
            action: self.action(),
        }
    }

    #[inline]
    pub(crate) fn list_signature_checks(&self) -> impl Iterator<Item = SignatureCheck<'_>> {
        (self.signers().iter().zip(self.signatures())).map(|(key, signature)| SignatureCheck {
            public_key: PublicKey(*key),
            message: &self.id.0,
            signature: Signature(*signature),
        })
    }

    #[inline]
    fn action_offset(&self) -> usize {
        find_action_offset(&self.bytes)
    }

    #[inline]
    fn reference_end_offset(&self) -> usize {
        find_reference_end_offset(&self.bytes)
    }

    #[inline]
    fn read_array<const N: usize>(&self, offset: usize) -> [u8; N] {
        *self.bytes[offset..]
            .first_chunk()
            .expect("the layout was validated")
    }
}

#[inline]
fn find_action_offset(payment: &[u8]) -> usize {
    find_reference_end_offset(payment) + count_optional_bytes(payment[1])
}

#[inline]
fn find_reference_end_offset(payment: &[u8]) -> usize {
    REFERENCE_OFFSET + usize::from(payment[REFERENCE_OFFSET - 1])
}

impl AsRef<[u8]> for SignedPayment {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Whether every payment is signed by its signers, checked as one batch.
#[must_use]
pub fn verify_payments<'a>(payments: impl IntoIterator<Item = &'a SignedPayment>) -> bool {
    let checks = payments
        .into_iter()
        .flat_map(SignedPayment::list_signature_checks);
    verify_signatures(PAYMENT_NAMESPACE, checks)
}

/// Gives the verdict of [`verify_payments`] from independent code, for a shard's owner.
#[must_use]
pub fn verify_payments_with_library<'a>(
    payments: impl IntoIterator<Item = &'a SignedPayment>,
) -> bool {
    let checks = payments
        .into_iter()
        .flat_map(SignedPayment::list_signature_checks);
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
    let mut lengths = Vec::with_capacity(contents.capacity());
    let mut reader = ByteReader::new(&bytes);
    while !reader.remaining().is_empty() {
        let (content, length) = read_content(&mut reader)?;
        contents.push(content);
        lengths.push(length);
    }
    let ids = Hash::of_many(&chain_id.0, &contents);
    let mut remaining = bytes.clone();
    let create_payment = |(length, id)| SignedPayment {
        bytes: remaining.split_to(length),
        id,
    };
    Ok(lengths.into_iter().zip(ids).map(create_payment).collect())
}

/// Reads one payment, and returns its content and its whole length.
#[inline(always)]
fn read_content<'a>(reader: &mut ByteReader<'a>) -> Result<(&'a [u8], usize), DecodeError> {
    let start = reader.remaining();
    let signers = validate_content(reader)?;
    let content = &start[..start.len() - reader.remaining().len()];
    let signatures = reader.read_bytes(signers.len() * SIGNATURE_BYTES)?;
    Ok((content, content.len() + signatures.len()))
}

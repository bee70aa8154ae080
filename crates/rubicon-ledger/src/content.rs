//! The signed fields of a payment: their encoding and its validation. `payment.rs` has the layout.

use rubicon_types::{Address, ByteReader, DecodeError, EpochConfig, Hash, SecretKey, Signature};

use crate::{
    Action, Counter, MAX_REFERENCE_BYTES, PAYMENT_NAMESPACE, SignedPayment,
    action::{RECIPIENT_BYTES, validate_action},
    keys::{read_keys, write_keys},
    payment::{
        ALLOW_GAPS, HAS_MAX_FEE, HAS_NAMED_COUNTER, HAS_NONCE, HAS_SIGNERS, REFERENCE_OFFSET,
        SIGNATURE_BYTES, VERSION,
    },
};

/// By default, a payment stays valid until the fee exceeds this multiple of the one at its signing.
const DEFAULT_MAX_FEE_FACTOR: u64 = 2;

impl Action {
    /// The default of [`PaymentContent::max_fee`] under `config`, which must be the one in force: twice
    /// the fee of this action.
    pub fn compute_default_max_fee(&self, config: &EpochConfig) -> u64 {
        (config.fee).saturating_mul(self.count_fees() * DEFAULT_MAX_FEE_FACTOR)
    }
}

/// The signed fields of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentContent {
    /// The account on which the payment runs.
    pub sender: Address,
    /// The sender's next sequence number; an account starts at 0. Must be below `u64::MAX`.
    pub sequence: u64,
    /// Whether any sequence number from the sender's next upwards is accepted.
    pub allow_gaps: bool,
    /// Whether `sequence` is the sender's [`next_key_sequence`](crate::Account::next_key_sequence), which requires
    /// [`Action::SetKeys`] or an account with [no sequence numbers left](crate::Account::has_exhausted_sequences).
    /// It excludes `allow_gaps`. A [delegated](Action::get_delegated_counter) action selects its own counter.
    pub uses_key_sequence: bool,
    /// The highest total fee at which the payment may execute.
    pub max_fee: Option<u64>,
    /// A random number that only changes the id, so that equal payments of different callers stay
    /// distinct.
    pub nonce: Option<u64>,
    /// The last chain time at which the payment may execute.
    pub expires_at_ms: u64,
    /// Free-form bytes for reconciliation, at most [`MAX_REFERENCE_BYTES`].
    pub reference: Vec<u8>,
    /// What the payment does.
    pub action: Action,
}

impl PaymentContent {
    /// The content for `action` with the defaults under `config`, which must be the one in force.
    /// The caller must still set `sequence` and `expires_at_ms`, and should set `nonce`.
    pub fn new(config: &EpochConfig, sender: Address, action: Action) -> Self {
        Self {
            sender,
            sequence: 0,
            allow_gaps: false,
            uses_key_sequence: matches!(action, Action::SetKeys(_)),
            max_fee: Some(action.compute_default_max_fee(config)),
            nonce: None,
            expires_at_ms: 0,
            reference: Vec::new(),
            action,
        }
    }

    /// The counter to which `sequence` belongs.
    pub fn get_counter(&self) -> Counter {
        (self.action.get_delegated_counter()).unwrap_or(match self.uses_key_sequence {
            true => Counter::Keys,
            false => Counter::Payments,
        })
    }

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
        self.seal_with_signers(chain_id, &[], |id| [get_signature(id)])
    }

    /// Like [`seal`](Self::seal), with one signature for each of `signers`, which must be strictly
    /// ascending. Without `signers`, the sender's address is the only key.
    pub fn seal_with_signers<S: IntoIterator<Item = Signature>>(
        &self,
        chain_id: &Hash,
        signers: &[Address],
        get_signatures: impl FnOnce(&Hash) -> S,
    ) -> Result<SignedPayment, DecodeError> {
        let mut bytes = self.encode()?;
        if !signers.is_empty() {
            bytes[1] |= HAS_SIGNERS;
            write_keys(signers, &mut bytes);
        }
        validate_content(&mut ByteReader::new(&bytes))?;
        let id = Hash::of_prefixed(&chain_id.0, &bytes);
        let content_length = bytes.len();
        for signature in get_signatures(&id) {
            bytes.extend_from_slice(&signature.0);
        }
        let (count, expected) = (
            (bytes.len() - content_length) / SIGNATURE_BYTES,
            signers.len().max(1),
        );
        check_range("signature count", count, expected, expected)?;
        Ok(SignedPayment {
            bytes: bytes.into(),
            id,
        })
    }

    fn encode(&self) -> Result<Vec<u8>, DecodeError> {
        let mut bytes = Vec::with_capacity(
            REFERENCE_OFFSET
                + self.reference.len()
                + 2 * size_of::<u64>()
                + 2
                + RECIPIENT_BYTES
                + SIGNATURE_BYTES,
        );
        let flags = (u8::from(self.allow_gaps) * ALLOW_GAPS)
            | (u8::from(self.max_fee.is_some()) * HAS_MAX_FEE)
            | (u8::from(self.nonce.is_some()) * HAS_NONCE)
            | (u8::from(self.uses_key_sequence) * HAS_NAMED_COUNTER);
        bytes.extend([VERSION, flags]);
        bytes.extend(self.sender.0);
        bytes.extend(self.sequence.to_le_bytes());
        bytes.extend(self.expires_at_ms.to_le_bytes());
        bytes.push(encode_length(
            "reference length",
            self.reference.len(),
            MAX_REFERENCE_BYTES,
        )?);
        bytes.extend(&self.reference);
        for value in [self.max_fee, self.nonce].into_iter().flatten() {
            bytes.extend(value.to_le_bytes());
        }
        let action_offset = bytes.len();
        self.action.write_to(&mut bytes)?;
        if validate_action(&mut ByteReader::new(&bytes[action_offset..]))?.is_some() {
            bytes[1] |= HAS_NAMED_COUNTER;
        }
        Ok(bytes)
    }
}

/// The length of `max_fee` and `nonce` in a payment with `flags`.
#[inline]
pub(crate) fn count_optional_bytes(flags: u8) -> usize {
    let count_bytes = |flag: u8| usize::from(flags & flag != 0) * size_of::<u64>();
    count_bytes(HAS_MAX_FEE) + count_bytes(HAS_NONCE)
}

/// Reads a payment's content, and returns its signers.
#[inline(always)]
pub(crate) fn validate_content<'a>(
    reader: &mut ByteReader<'a>,
) -> Result<&'a [[u8; 32]], DecodeError> {
    check_range("payment version", reader.read_u8()?, VERSION, VERSION)?;
    let flags = check_range(
        "payment flags",
        reader.read_u8()?,
        0,
        ALLOW_GAPS | HAS_SIGNERS | HAS_MAX_FEE | HAS_NAMED_COUNTER | HAS_NONCE,
    )?;
    let sender = reader.read_array::<32>()?;
    let sequence = check_range("sequence", reader.read_u64()?, 0, u64::MAX - 1)?;
    reader.read_u64()?;
    let reference_length = check_range(
        "reference length",
        reader.read_u8()?.into(),
        0,
        MAX_REFERENCE_BYTES,
    )?;
    reader.read_bytes(reference_length)?;
    reader.read_bytes(count_optional_bytes(flags))?;
    let delegated_counter = validate_action(reader)?;
    if flags & HAS_NAMED_COUNTER != 0 || delegated_counter.is_some() {
        std::hint::cold_path();
        validate_named_counter(delegated_counter.unwrap_or(Counter::Keys), flags, sequence)?;
    }
    match flags & HAS_SIGNERS {
        0 => Ok(std::slice::from_ref(sender)),
        _ => read_keys(reader, "signer count"),
    }
}

#[inline(never)]
fn validate_named_counter(counter: Counter, flags: u8, sequence: u64) -> Result<(), DecodeError> {
    let message = if flags & HAS_NAMED_COUNTER == 0 {
        format!(
            "payment flags is {flags}; a delegated action requires the flag {HAS_NAMED_COUNTER}"
        )
    } else if flags & ALLOW_GAPS != 0 && counter == Counter::Keys {
        "uses_key_sequence excludes allow_gaps".to_owned()
    } else if flags & ALLOW_GAPS != 0 && !counter.can_skip_sequences() {
        "a capture, void, freeze, unfreeze or seizure excludes allow_gaps".to_owned()
    } else if matches!(counter, Counter::Hold(_)) && sequence != 0 {
        format!("sequence is {sequence}; expected 0 in a capture or void")
    } else {
        return Ok(());
    };
    Err(DecodeError(message))
}

#[inline]
pub(crate) fn check_range<T: PartialOrd + std::fmt::Display>(
    name: &str,
    value: T,
    minimum: T,
    maximum: T,
) -> Result<T, DecodeError> {
    if minimum <= value && value <= maximum {
        return Ok(value);
    }
    Err(describe_range(name, [value, minimum, maximum]))
}

#[cold]
fn describe_range(
    name: &str,
    [value, minimum, maximum]: [impl std::fmt::Display; 3],
) -> DecodeError {
    DecodeError(format!(
        "{name} is {value}; expected {minimum} to {maximum}"
    ))
}

/// `length` as one byte, if it is at most `limit`.
pub(crate) fn encode_length(name: &str, length: usize, limit: usize) -> Result<u8, DecodeError> {
    match length <= limit {
        true => Ok(length as u8),
        false => Err(DecodeError(format!(
            "{name} is {length}; the limit is {limit}"
        ))),
    }
}

//! Holds: money that stays in the payer's balance, reserved for one payee. `docs/integration/holds.md` has the rules.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, Hash};

use crate::{Account, KeySet, record_slots::select_slot};

/// The most unexpired holds of one account.
pub const MAX_HOLDS: usize = 64;
/// The longest duration of a hold: 31 days.
pub const MAX_HOLD_DURATION_S: u32 = 31 * 86_400;

/// A hold that has been neither captured nor voided. It may have expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    /// The id of the payment that authorized it.
    pub id: Hash,
    /// The only account that a capture can pay.
    pub payee: Address,
    /// The most that a capture can take.
    pub amount: u64,
    /// The last chain time at which the amount is reserved and can be captured.
    pub expires_at_ms: u64,
}

impl Hold {
    pub(crate) const ENCODED_BYTES: usize = 80;
}

/// The derived encoder makes a call for each field.
impl BorshSerialize for Hold {
    #[inline(always)]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = [0; Self::ENCODED_BYTES];
        let numbers = [self.amount, self.expires_at_ms].map(u64::to_le_bytes);
        bytes[..64].copy_from_slice([self.id.0, self.payee.0].as_flattened());
        bytes[64..].copy_from_slice(numbers.as_flattened());
        writer.write_all(&bytes)
    }
}

/// Every payment of an account reads its holds, and the derived decoder does not inline.
impl BorshDeserialize for Hold {
    #[inline(always)]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut names, mut numbers) = ([[0; 32]; 2], [[0; 8]; 2]);
        reader.read_exact(names.as_flattened_mut())?;
        reader.read_exact(numbers.as_flattened_mut())?;
        Ok(Self {
            id: Hash(names[0]),
            payee: Address(names[1]),
            amount: u64::from_le_bytes(numbers[0]),
            expires_at_ms: u64::from_le_bytes(numbers[1]),
        })
    }
}

/// The keys that capture or void the [`Hold`] in the same slot. Without them, that is the payee's address.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CaptureKeys(KeySet);

impl Account {
    /// The holds that reserve money at `chain_time_ms`.
    pub fn list_holds(&self, chain_time_ms: u64) -> impl Iterator<Item = Hold> {
        (self.extensions.list::<Hold>())
            .map(|(_, hold)| hold)
            .filter(move |hold| chain_time_ms <= hold.expires_at_ms)
    }

    /// The stored hold with `id`, even if it has expired.
    pub fn find_hold(&self, id: &Hash) -> Option<Hold> {
        self.find_hold_slot(id).map(|(_, hold)| hold)
    }

    /// The keys that capture or void the stored hold with `id`.
    pub fn find_capture_keys(&self, id: &Hash) -> Option<KeySet> {
        let (slot, hold) = self.find_hold_slot(id)?;
        let keys = self.extensions.get_by_id::<CaptureKeys>(slot);
        Some(keys.map_or_else(|| KeySet::new(1, vec![hold.payee]), |keys| keys.0))
    }

    /// The stored hold with `id`, if `signers` may capture or void it.
    pub(crate) fn find_capturable_hold(&self, id: &Hash, signers: &[[u8; 32]]) -> Option<Hold> {
        let (slot, hold) = self.find_hold_slot(id)?;
        let keys = self.extensions.get_by_id::<CaptureKeys>(slot);
        (keys.map_or(signers == [hold.payee.0], |keys| {
            keys.0.accepts_signers(signers)
        }))
        .then_some(hold)
    }

    /// The sum of the holds at `chain_time_ms`. Only a seizure lowers the balance below it.
    #[inline]
    pub fn sum_holds(&self, chain_time_ms: u64) -> u64 {
        match self.extensions.is_empty() {
            true => 0,
            false => self.sum_stored_holds(chain_time_ms),
        }
    }

    #[inline(never)]
    fn sum_stored_holds(&self, chain_time_ms: u64) -> u64 {
        (self.list_holds(chain_time_ms)).fold(0, |sum, hold| sum.saturating_add(hold.amount))
    }

    /// The balance less the holds at `chain_time_ms`. A freeze does not change it.
    #[inline]
    pub fn compute_available(&self, chain_time_ms: u64) -> u64 {
        self.balance.saturating_sub(self.sum_holds(chain_time_ms))
    }

    /// Stores `hold`. Returns false, and changes nothing, if the account has [`MAX_HOLDS`].
    pub(crate) fn add_hold(
        &mut self,
        hold: Hold,
        capture_keys: Option<KeySet>,
        chain_time_ms: u64,
        max_payment_lifetime_ms: u64,
    ) -> bool {
        let records = (self.extensions.list::<Hold>()).map(|(slot, old)| (slot, old.expires_at_ms));
        let slot = select_slot(records, MAX_HOLDS, chain_time_ms, max_payment_lifetime_ms);
        slot.inspect(|&slot| self.write_hold(slot, Some(hold), capture_keys))
            .is_some()
    }

    /// Deletes the hold with `id`. Its capture or void has used the only number of its counter, and that
    /// leaf decides every other payment under it.
    pub(crate) fn remove_hold(&mut self, id: &Hash) {
        if let Some((slot, _)) = self.find_hold_slot(id) {
            self.write_hold(slot, None, None);
        }
    }

    fn write_hold(&mut self, slot: u64, hold: Option<Hold>, capture_keys: Option<KeySet>) {
        if capture_keys.is_some() || self.extensions.get_by_id::<CaptureKeys>(slot).is_some() {
            (self.extensions).set_by_id(slot, capture_keys.map(CaptureKeys));
        }
        self.extensions.set_by_id(slot, hold);
    }

    fn find_hold_slot(&self, id: &Hash) -> Option<(u64, Hold)> {
        (self.extensions.list::<Hold>()).find(|(_, hold)| hold.id == *id)
    }
}

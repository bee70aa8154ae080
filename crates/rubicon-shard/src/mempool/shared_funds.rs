//! The reservations of accounts whose balance several counters spend.
//!
//! Each counter has its own [`Funds`]. With only those, an account with n counters could have n times its
//! balance pending, and most of those externals would fail without a fee. Other accounts never get here.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use rubicon_engine::Debit;
use rubicon_types::{Address, Hash};

use super::funds::{Coverage, Funding, Funds, Reservation};

/// The externals that an account may have pending together with an [unsecured](Coverage::Unsecured) one. That
/// holds only the successors of its own counter, and could spend the fees of the others.
const MAX_EXPOSED_COUNT: u32 = 16;

#[derive(Clone, Copy, Default)]
struct SharedAccount {
    funds: Funds,
    pending_count: u32,
}

#[derive(Default)]
pub(super) struct SharedFunds {
    accounts: HashMap<Address, SharedAccount>,
    /// By the external's id.
    reservations: HashMap<Hash, (Address, Reservation)>,
}

/// The account that `funding` shares, and the funding in terms of its balance.
#[inline]
fn to_account_funding(funding: &Funding) -> Option<(Address, Funding)> {
    let ((address, shared), Debit { fee, total }) = (funding.shared?, funding.debit);
    // An external that cannot succeed must not keep the other counters from the balance.
    let total = if total > shared.max_debit { fee } else { total };
    let funding = Funding {
        debit: Debit { fee, total },
        balance: shared.balance,
        ..*funding
    };
    Some((address, funding))
}

impl SharedFunds {
    /// What the account can pay of one more external, beside those of all its counters.
    #[inline]
    pub fn get_coverage(&self, funding: &Funding) -> Coverage {
        let Some((address, funding)) = to_account_funding(funding) else {
            return Coverage::Full;
        };
        let account = self.accounts.get(&address).copied().unwrap_or_default();
        let coverage = account.funds.get_coverage(&funding);
        let is_exposed = coverage == Coverage::Unsecured || account.funds.has_unsecured();
        match is_exposed && account.pending_count >= MAX_EXPOSED_COUNT {
            true => Coverage::None,
            false => coverage,
        }
    }

    /// Reserves the debit of the external `id`, if `funding` is shared.
    #[inline]
    pub fn reserve_debit(&mut self, id: Hash, funding: &Funding) {
        if let Some((address, funding)) = to_account_funding(funding) {
            let account = self.accounts.entry(address).or_default();
            account.pending_count += 1;
            let reservation = account.funds.reserve_debit(&funding);
            self.reservations.insert(id, (address, reservation));
        }
    }

    /// Ends the reservation of the external `id`, which a final block contains if `is_final`.
    pub fn end_reservation(&mut self, id: &Hash, is_final: bool) {
        if let Some((address, reservation)) = self.reservations.remove(id)
            && let Entry::Occupied(mut entry) = self.accounts.entry(address)
        {
            let account = entry.get_mut();
            match is_final {
                true => account.funds.settle_reservation(reservation),
                false => account.funds.cancel_reservation(reservation),
            }
            account.pending_count -= 1;
            if account.pending_count == 0 {
                entry.remove();
            }
        }
    }
}

//! Random holds, grants and orders for tests. Several that are drawn from one state race with each other.

use rubicon_types::{Address, EpochConfig, Hash};

use crate::{Account, Action, GrantTerms, HoldTerms, KeySet, PaymentContent, Recipient};

/// What a random action may involve.
pub struct RandomActions<'a> {
    /// The payees, granted keys and recipients.
    pub parties: &'a [Address],
    /// The only key of the chain's controllers.
    pub controller: Address,
    /// The size of a large amount.
    pub max_amount: u64,
    /// The approximate chain time.
    pub time_ms: u64,
}

impl RandomActions<'_> {
    /// Returns a payment on `account`, which is at `address`, and its only signer. `draw` returns a number
    /// below its argument. Some payments exceed their scope, or have the wrong signer.
    pub fn draw_payment(
        &self,
        address: Address,
        account: &Account,
        mut draw: impl FnMut(u64) -> u64,
    ) -> (PaymentContent, Address) {
        let (action, signer) = self.draw_action(address, account, &mut draw);
        let mut content = PaymentContent::new(&EpochConfig::new(1), address, action);
        let counter = content.get_counter();
        content.allow_gaps = counter.can_skip_sequences();
        content.sequence =
            account.get_counter_sequence(counter) + u64::from(content.allow_gaps) * draw(4);
        (content.max_fee, content.nonce) = (None, Some(draw(u64::MAX)));
        content.expires_at_ms = self.time_ms + 5_000;
        content.reference = vec![b'r'; draw(3) as usize * 32];
        match draw(20) {
            0 => (content, self.parties[0]),
            _ => (content, signer),
        }
    }

    fn draw_action(
        &self,
        address: Address,
        account: &Account,
        draw: &mut impl FnMut(u64) -> u64,
    ) -> (Action, Address) {
        let [party, other] =
            [(); 2].map(|()| self.parties[draw(self.parties.len() as u64) as usize]);
        let amount = 1 + (draw(self.max_amount) >> draw(12));
        let mut recipient = Recipient {
            address: party,
            amount,
        };
        let holds = Vec::from_iter(account.list_holds(0));
        let hold = holds.get(draw(holds.len().max(1) as u64) as usize);
        let grants = Vec::from_iter(account.list_grants(self.time_ms));
        let grant = grants.get(draw(grants.len().max(1) as u64) as usize);
        let create_refund = |recipient, grant_id| Action::Refund {
            payment_id: Hash(other.0),
            recipient,
            grant_id,
        };
        match (draw(32), hold, grant) {
            (0..8, Some(hold), _) => {
                let hold_id = hold.id;
                recipient.address = if draw(10) == 0 { party } else { hold.payee };
                recipient.amount =
                    [1, hold.amount.div_ceil(2), hold.amount, hold.amount + 1][draw(4) as usize];
                match draw(4) {
                    0 => (Action::Void { hold_id }, hold.payee),
                    _ => (Action::Capture { hold_id, recipient }, hold.payee),
                }
            }
            (8..16, _, Some(grant)) => {
                let grant_id = grant.scope.id;
                recipient.address = grant.scope.payee.filter(|_| draw(10) > 0).unwrap_or(party);
                recipient.amount = 1 + draw(grant.scope.limit);
                let recipients = vec![recipient; 1 + draw(2) as usize];
                match draw(4) {
                    0 => (create_refund(recipient, Some(grant_id)), grant.scope.key),
                    _ => (
                        Action::GrantedTransfers {
                            grant_id,
                            recipients,
                        },
                        grant.scope.key,
                    ),
                }
            }
            (8..18, ..) => {
                let terms = GrantTerms {
                    key: party,
                    limit: amount,
                    period_s: 1 + draw(3) as u32,
                    expires_at_ms: (draw(3) == 0).then(|| self.time_ms + draw(8) * 600),
                    payee: (draw(2) == 0).then_some(other),
                };
                (Action::Grant(terms), address)
            }
            (18..20, ..) => (Action::Revoke { key: party }, address),
            (20, ..) => (Action::Freeze, self.controller),
            (21..24, ..) => (Action::Seize(recipient), self.controller),
            (24..28, ..) if account.is_frozen() => (Action::Unfreeze, self.controller),
            (24, ..) => (create_refund(recipient, None), address),
            (25, ..) if draw(4) == 0 => (Action::SetKeys(KeySet::new(1, vec![address])), address),
            (25..28, ..) => (Action::Transfers(vec![recipient]), address),
            _ => {
                let terms = HoldTerms {
                    payee: party,
                    amount,
                    duration_s: 1 + draw(4) as u32,
                    capture_keys: (party != other && draw(3) == 0)
                        .then(|| KeySet::new(1, vec![party, other])),
                };
                (Action::Authorize(terms), address)
            }
        }
    }
}

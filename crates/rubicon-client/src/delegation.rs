//! Reads what the actions of holds and grants need from proved accounts.

use rubicon_ledger::{Account, Action, Denial, Hold, HoldTerms, Recipient, SignedPayment};
use rubicon_ledger::{Controllers, Counter};
use rubicon_types::{Address, EpochConfig, Hash, format_amount};

use crate::{Client, ClientError, Code, statement_text::format_time};

impl Client {
    /// The action that reserves `amount` for `payee`, whose current keys can then capture it. Fails if
    /// `payee` is closed, because the capture would bounce.
    pub async fn create_authorization(
        &self,
        payee: Address,
        amount: u64,
        duration_s: u32,
    ) -> Result<Action, ClientError> {
        let proved = self.get_account_state::<Account>(&payee).await?;
        let account = proved.account.unwrap_or_default();
        if account.is_closed() {
            let message = format!("the payee {payee} is closed");
            return Err(ClientError::new(Code::FailedPrecondition, message));
        }
        Ok(Action::Authorize(HoldTerms {
            payee,
            amount,
            duration_s,
            capture_keys: account.key_set(),
        }))
    }

    /// The action that captures `amount` of the hold `hold_id` of `payer`. Run it on `payer`, with the payee's keys.
    pub async fn create_capture(
        &self,
        payer: &Address,
        hold_id: Hash,
        amount: u64,
    ) -> Result<Action, ClientError> {
        let proved = self.get_account_state::<Account>(payer).await?;
        let address = require_hold(&proved.account.unwrap_or_default(), payer, &hold_id)?.payee;
        let recipient = Recipient { address, amount };
        Ok(Action::Capture { hold_id, recipient })
    }
}

fn require_hold(account: &Account, address: &Address, id: &Hash) -> Result<Hold, ClientError> {
    account.find_hold(id).ok_or_else(|| {
        let message = format!(
            "account {address} has no hold {id}: it was captured or voided, has expired, or was never authorized"
        );
        ClientError::new(Code::FailedPrecondition, message)
    })
}

/// `action` under the grant of the only one of `signers`, if that is no key of `account` at `address`.
/// Without `signers`, the address is the only one.
pub fn select_grant(
    account: &Account,
    address: &Address,
    signers: &[Address],
    action: Action,
    chain_time_ms: u64,
) -> Action {
    let key = match signers {
        [] => address,
        [key] => key,
        _ => return action,
    };
    let is_own_key =
        (account.key_set()).map_or(key == address, |set| set.accepts_signers(&[key.0]));
    (account.find_active_grant(key, chain_time_ms))
        .filter(|_| !is_own_key && action.get_delegated_counter().is_none())
        .and_then(|grant| action.clone().into_granted(grant.scope.id))
        .unwrap_or(action)
}

/// Fails if a freeze, a hold, a grant or the controllers of `config` exclude `payment` from `account` at
/// `chain_time_ms`. It checks neither the account's own keys nor its balance.
pub fn check_delegation(
    account: &Account,
    payment: &SignedPayment,
    config: &EpochConfig,
    chain_time_ms: u64,
) -> Result<(), ClientError> {
    let (address, controller_keys) = (payment.sender(), config.money.controllers.as_ref());
    let format = |amount: u64| format_amount(amount, config.money.currency.as_ref());
    let controllers = controller_keys.map(Controllers::from);
    let denial = (account.check_permission(payment, &controllers, chain_time_ms)).err();
    let message = match (payment.counter(), denial) {
        (_, Some(Denial::Frozen)) => format!("account {address} is frozen"),
        (Counter::Payments | Counter::Keys, _) | (Counter::Hold(_) | Counter::Control, None) => {
            return Ok(());
        }
        (Counter::Hold(id), Some(denial)) => {
            let hold = require_hold(account, &address, &id)?;
            match account
                .find_capture_keys(&id)
                .filter(|_| denial == Denial::WrongSigners)
            {
                Some(set) => format!(
                    "hold {id} needs at least {} of the keys {:?}, and no other",
                    set.threshold, set.keys
                ),
                None => format!(
                    "hold {id} covers at most {} for {}",
                    format(hold.amount),
                    hold.payee
                ),
            }
        }
        (Counter::Control, Some(_)) => match controller_keys {
            None => "the chain has no controllers".to_owned(),
            Some(set) => format!(
                "the signers are not the chain's controllers; expected at least {} of {:?}, and no other",
                set.threshold, set.keys
            ),
        },
        (Counter::Grant(id), denial) => {
            let grant = (account.find_grant(&id, chain_time_ms)).filter(|grant| grant.is_active);
            let fees = config.fee.saturating_mul(payment.action().count_fees());
            let debit = fees.saturating_add(payment.sum_debits().unwrap_or(u64::MAX));
            match (grant, denial) {
                (None, _) => format!("account {address} has no active grant {id}"),
                (Some(grant), Some(Denial::WrongSigners)) => {
                    format!("only the key {} signs under grant {id}", grant.scope.key)
                }
                (Some(grant), Some(_)) => {
                    format!(
                        "grant {id} pays only {}",
                        grant.scope.payee.unwrap_or_default()
                    )
                }
                (Some(grant), None) if debit > grant.compute_allowance() => format!(
                    "the payment costs {} with fees, but grant {id} has {} left of its limit of {} until {}",
                    format(debit),
                    format(grant.compute_allowance()),
                    format(grant.scope.limit),
                    format_time(grant.compute_renewal_ms())
                ),
                (Some(_), None) => return Ok(()),
            }
        }
    };
    Err(ClientError::new(Code::FailedPrecondition, message))
}

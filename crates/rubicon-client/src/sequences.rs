//! Gives the concurrent payments of one account distinct sequence numbers.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, PoisonError, Weak},
};

use rubicon_ledger::{Account, AccountSigner, Action, Counter, PaymentContent};
use rubicon_types::{Address, EpochConfig, Signature, TICK_MS};
use tokio::time::Instant;

use crate::{Client, ClientError, Code, PayOptions, check_delegation, select_grant};

/// A payment holds the lock from its allocation until it is signed.
type LockedAllocator = tokio::sync::Mutex<SequenceAllocator>;

/// The allocators of the accounts that have payments in progress.
#[derive(Debug, Default)]
pub(crate) struct SequenceAllocators(Mutex<HashMap<Address, Weak<LockedAllocator>>>);

impl SequenceAllocators {
    /// Returns the allocator of `sender`, which starts afresh once nobody refers to it.
    pub fn get_allocator(&self, sender: Address) -> Arc<LockedAllocator> {
        let mut allocators = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(allocator) = allocators.get(&sender).and_then(Weak::upgrade) {
            return allocator;
        }
        if allocators.len() == allocators.capacity() {
            allocators.retain(|_, allocator| allocator.strong_count() > 0);
        }
        let allocator = Arc::default();
        allocators.insert(sender, Arc::downgrade(&allocator));
        allocator
    }
}

/// One account's sequence numbers, beyond those that final blocks have used.
#[derive(Debug, Default)]
pub(crate) struct SequenceAllocator {
    /// The last read, and when it started.
    state: Option<(SenderState, Instant)>,
    /// For the counters that allow gaps.
    next_sequences: HashMap<Counter, u64>,
}

impl SequenceAllocator {
    /// Like [`Client::create_content`], with a sequence number that no earlier call got, and under the grant
    /// of `signer` if it needs one. Callers share any read that started after their `request_time`.
    pub async fn allocate_content(
        &mut self,
        client: &Client,
        signer: &AccountSigner,
        action: Action,
        options: &PayOptions,
        request_time: Instant,
    ) -> Result<PaymentContent, ClientError> {
        let (state, _) = match &mut self.state {
            Some(read) if read.1 > request_time => read,
            stale => {
                let start_time = Instant::now();
                stale.insert((
                    client.fetch_sender_state(signer.address()).await?,
                    start_time,
                ))
            }
        };
        let mut content = state.create_checked_content(&signer.list_signers(), action)?;
        if options.keeps_grants
            && let Some(account) = &state.account
        {
            use_payment_sequence(&mut content, account);
        }
        let counter = content.get_counter();
        if counter.can_skip_sequences() {
            let next_sequence = self.next_sequences.entry(counter).or_default();
            // With gaps, a predecessor that is refused or cancelled cannot block this payment.
            content.allow_gaps = content.sequence < *next_sequence;
            content.sequence = content.sequence.max(*next_sequence);
            *next_sequence = content.sequence.saturating_add(1);
        }
        Ok(content)
    }
}

/// Moves `content` from the key sequence of `account` to its ordinary one, if that has numbers left.
pub fn use_payment_sequence(content: &mut PaymentContent, account: &Account) {
    if content.uses_key_sequence && !account.has_exhausted_sequences() {
        (content.uses_key_sequence, content.sequence) = (false, account.next_sequence);
    }
}

/// What a new payment's content depends on.
#[derive(Debug)]
struct SenderState {
    address: Address,
    account: Option<Account>,
    /// The time of the block that was read.
    chain_time_ms: u64,
    config: EpochConfig,
}

fn describe_missing_account(address: &Address) -> ClientError {
    let message = format!("account {address} does not exist; it must receive a payment first");
    ClientError::new(Code::NotFound, message)
}

impl SenderState {
    /// The account. Only a freeze runs on one that does not exist.
    fn get_account(&self, action: &Action) -> Result<Account, ClientError> {
        (self.account.clone())
            .or_else(|| (*action == Action::Freeze).then(Account::default))
            .ok_or_else(|| describe_missing_account(&self.address))
    }

    fn create_content(&self, account: &Account, action: Action) -> PaymentContent {
        let mut content = PaymentContent::new(&self.config, self.address, action);
        content.nonce = Some(rand::random());
        content.uses_key_sequence |=
            account.has_exhausted_sequences() && content.get_counter() == Counter::Payments;
        content.sequence = match (
            content.get_counter(),
            account.get_counter_sequence(content.get_counter()),
        ) {
            // The account does not store it, which the chain will report.
            (Counter::Hold(_) | Counter::Grant(_), u64::MAX) => 0,
            (_, next_sequence) => next_sequence,
        };
        content
    }

    fn create_checked_content(
        &self,
        signers: &[Address],
        action: Action,
    ) -> Result<PaymentContent, ClientError> {
        let account = self.get_account(&action)?;
        let action = select_grant(&account, &self.address, signers, action, self.chain_time_ms);
        let content = self.create_content(&account, action);
        if content.action.get_delegated_counter().is_some() || account.is_frozen() {
            let placeholders = vec![Signature([0; 64]); signers.len().max(1)];
            let payment =
                content.seal_with_signers(&Default::default(), signers, |_| placeholders)?;
            // A grant's period may end before the payment runs.
            let check_at = |time_ms| check_delegation(&account, &payment, &self.config, time_ms);
            check_at(self.chain_time_ms + 3 * TICK_MS).or_else(|_| check_at(self.chain_time_ms))?;
        }
        Ok(content)
    }
}

impl Client {
    /// The content for `action` with the defaults of [`PaymentContent::new`], a random nonce and the proved next
    /// sequence number of its counter. The caller must still set `expires_at_ms`. Fails if `sender` does not
    /// exist, unless `action` freezes it.
    pub async fn create_content(
        &self,
        sender: Address,
        action: Action,
    ) -> Result<PaymentContent, ClientError> {
        let state = self.fetch_sender_state(sender).await?;
        Ok(state.create_content(&state.get_account(&action)?, action))
    }

    /// The proved next sequence number of `sender`. Fails if the account does not exist.
    pub async fn get_next_sequence(&self, sender: &Address) -> Result<u64, ClientError> {
        let proved = self
            .allow_stale(true)
            .get_account_state::<Account>(sender)
            .await?;
        (proved.account.map(|account| account.next_sequence))
            .ok_or_else(|| describe_missing_account(sender))
    }

    async fn fetch_sender_state(&self, address: Address) -> Result<SenderState, ClientError> {
        let proved = self.allow_stale(true).get_account_state(&address).await?;
        Ok(SenderState {
            address,
            account: proved.account,
            chain_time_ms: proved.block.chain_time_ms,
            config: self.fetch_config().await?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn account_without_sequence_numbers_uses_its_key_sequence() {
        for (next_sequence, expected) in
            [(u64::MAX, (true, 0)), (u64::MAX - 1, (false, u64::MAX - 1))]
        {
            let mut account = Account::new(5);
            account.next_sequence = next_sequence;
            let state = SenderState {
                address: Address([1; 32]),
                account: None,
                chain_time_ms: 0,
                config: EpochConfig::new(1),
            };
            let content = state.create_content(&account, Action::Close);
            assert_eq!((content.uses_key_sequence, content.sequence), expected);
        }
    }
}

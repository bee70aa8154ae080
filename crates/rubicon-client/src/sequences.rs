//! Gives the concurrent payments of one account distinct sequence numbers.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, PoisonError, Weak},
};

use rubicon_ledger::{Account, Action, PaymentContent};
use rubicon_types::{Address, EpochConfig};
use tokio::time::Instant;

use crate::{Client, ClientError, Code};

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
    next_sequence: u64,
}

impl SequenceAllocator {
    /// Like [`Client::create_content`], with a sequence number that no earlier call got. Callers share
    /// any read that started after their `request_time`.
    pub async fn allocate_content(
        &mut self,
        client: &Client,
        sender: Address,
        action: Action,
        request_time: Instant,
    ) -> Result<PaymentContent, ClientError> {
        let (state, _) = match &mut self.state {
            Some(read) if read.1 > request_time => read,
            stale => {
                let start_time = Instant::now();
                stale.insert((client.fetch_sender_state(&sender).await?, start_time))
            }
        };
        let mut content = state.create_content(sender, action);
        if !content.uses_key_sequence {
            // With gaps, a predecessor that is refused or cancelled cannot block this payment.
            content.allow_gaps = content.sequence < self.next_sequence;
            content.sequence = content.sequence.max(self.next_sequence);
            self.next_sequence = content.sequence.saturating_add(1);
        }
        Ok(content)
    }
}

/// What a new payment's content depends on.
#[derive(Debug)]
struct SenderState {
    account: Account,
    config: EpochConfig,
}

impl SenderState {
    fn create_content(&self, sender: Address, action: Action) -> PaymentContent {
        let mut content = PaymentContent::new(&self.config, sender, action);
        content.nonce = Some(rand::random());
        content.uses_key_sequence |= self.account.has_exhausted_sequences();
        content.sequence = match content.uses_key_sequence {
            true => self.account.next_key_sequence(),
            false => self.account.next_sequence,
        };
        content
    }
}

impl Client {
    /// The content for `action` with the defaults of [`PaymentContent::new`], a random nonce and the
    /// proved next sequence number. The caller must still set `expires_at_ms`. Fails if `sender` does not exist.
    pub async fn create_content(
        &self,
        sender: Address,
        action: Action,
    ) -> Result<PaymentContent, ClientError> {
        let state = self.fetch_sender_state(&sender).await?;
        Ok(state.create_content(sender, action))
    }

    /// The proved next sequence number of `sender`. Fails if the account does not exist.
    pub async fn get_next_sequence(&self, sender: &Address) -> Result<u64, ClientError> {
        Ok(self.fetch_sender_account(sender).await?.next_sequence)
    }

    async fn fetch_sender_state(&self, sender: &Address) -> Result<SenderState, ClientError> {
        Ok(SenderState {
            account: self.fetch_sender_account(sender).await?,
            config: self.fetch_config().await?,
        })
    }

    async fn fetch_sender_account(&self, sender: &Address) -> Result<Account, ClientError> {
        let proved = self.allow_stale(true).get_account_state(sender).await?;
        proved.account.ok_or_else(|| {
            let message =
                format!("account {sender} does not exist; it must receive a payment first");
            ClientError::new(Code::NotFound, message)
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
            let config = EpochConfig::new(1);
            let content =
                SenderState { account, config }.create_content(Address([1; 32]), Action::Close);
            assert_eq!((content.uses_key_sequence, content.sequence), expected);
        }
    }
}

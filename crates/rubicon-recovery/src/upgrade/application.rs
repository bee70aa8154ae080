//! What an upgrade needs from an application.

use std::marker::PhantomData;

use bytes::Bytes;
use rubicon_engine::{
    AccountOf, AccountParts, Application, Executor, Extensions, Outbox, PlainAccount,
};
use rubicon_ledger::{
    Account, Closed, Digest, ForwardingRule, Issuance, KeyCounter, KeySet, PaymentsApplication,
};
use rubicon_legacy::{External, payments};
use rubicon_types::{Address, ByteReader, DecodeError, Genesis, Hash};

/// The limit of the old versions on a batch's concatenated externals.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// An application with chains of protocol versions 1 to 4.
pub trait Upgradable: Application {
    /// Its formats in those versions; usually [`UnchangedMessages`].
    type Legacy: rubicon_legacy::Application<Account: Send + Sync> + Send + Sync;

    /// The reader of the chain with `genesis`.
    fn create_legacy(&self, genesis: &Genesis) -> Self::Legacy;

    /// Converts an account of a verified state.
    fn convert_account(account: OldAccountOf<Self>) -> AccountOf<Self>;
}

pub(super) type OldAccountOf<A> =
    <<A as Upgradable>::Legacy as rubicon_legacy::Application>::Account;

impl Upgradable for PaymentsApplication {
    type Legacy = payments::Payments;

    fn create_legacy(&self, _: &Genesis) -> Self::Legacy {
        payments::Payments
    }

    fn convert_account(account: payments::Account) -> Account {
        let mut extensions = Extensions::default();
        if let Some(old) = account.extension {
            // Without `..`, no field can be forgotten.
            let payments::Extension {
                is_closed,
                forwarding,
                digest,
                issuance,
                key_sequence,
                key_set,
            } = *old;
            extensions.set(is_closed.then_some(Closed));
            extensions.set(
                forwarding.map(|(target, share_basis_points)| ForwardingRule {
                    target,
                    share_basis_points,
                }),
            );
            extensions.set(digest.map(Digest));
            extensions.set(issuance.map(|(minted, burned)| Issuance { minted, burned }));
            extensions.set(
                key_sequence.map(|(next_sequence, payment_sequence)| KeyCounter {
                    next_sequence,
                    payment_sequence,
                }),
            );
            extensions.set(key_set.map(|(threshold, keys)| KeySet { threshold, keys }));
        }
        let plain = PlainAccount {
            balance: account.balance,
            next_sequence: account.next_sequence,
        };
        Account::from_parts(plain, extensions)
    }
}

/// An account in the encoding that its application defined, as `AccountState`, up to release 0.6.0.
pub trait OldAccount: Default {
    /// Appends the encoding.
    fn write_to(&self, output: &mut Vec<u8>);

    /// Reads what [`write_to`](Self::write_to) wrote.
    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError>;

    /// Reads a commit record's change of `_old`, and returns the new state.
    fn read_change(_old: &Self, reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        Self::read_from(reader)
    }
}

/// Reads the old data of an application whose accounts were `O`, and that has never changed the encoding
/// of its externals, batches or payloads.
pub struct UnchangedMessages<A: Application, O> {
    executor: A::Executor,
    chain_id: Hash,
    old_account: PhantomData<O>,
}

impl<A: Application, O> UnchangedMessages<A, O> {
    /// The reader of the chain of `application` with `genesis`.
    pub fn new(application: &A, genesis: &Genesis) -> Self {
        Self {
            executor: application.create_executor(&genesis.config),
            chain_id: genesis.compute_chain_id(),
            old_account: PhantomData,
        }
    }
}

impl<A: Application, O: OldAccount> rubicon_legacy::Application for UnchangedMessages<A, O> {
    type Account = O;

    fn read_account(&self, reader: &mut ByteReader<'_>) -> Result<Self::Account, DecodeError> {
        O::read_from(reader)
    }

    fn write_account(&self, account: &Self::Account, output: &mut Vec<u8>) {
        account.write_to(output);
    }

    fn apply_change(
        &self,
        account: &mut Self::Account,
        reader: &mut ByteReader<'_>,
    ) -> Result<(), DecodeError> {
        O::read_change(account, reader).map(|changed| *account = changed)
    }

    fn expand_batch(
        &self,
        batch: &Bytes,
        get_address: &dyn Fn(u32) -> Option<Address>,
    ) -> Result<Bytes, DecodeError> {
        let indexes = A::list_batch_accounts(batch)?.into_iter();
        let addresses: Vec<_> = (indexes.map(get_address).collect::<Option<_>>())
            .ok_or_else(|| DecodeError("a batch has an unknown account index".into()))?;
        A::expand_batch(batch, &addresses, MAX_BATCH_BYTES)
    }

    fn decode_externals(
        &self,
        chain_id: &Hash,
        bytes: &Bytes,
    ) -> Result<Vec<External>, DecodeError> {
        let externals = A::decode_externals(chain_id, bytes.clone())?;
        Ok(Vec::from_iter(externals.iter().map(|external| External {
            bytes: Bytes::copy_from_slice(external.as_ref()),
            witness: Bytes::copy_from_slice(A::Executor::get_witness(external)),
            id: A::Executor::get_id(external),
            sequence_owner: A::Executor::get_sequence_owner(external),
            sequence: A::Executor::get_sequence(external),
        })))
    }

    fn emit_messages(
        &self,
        external: &External,
        outcome: u8,
        emit: &mut dyn FnMut(Address, &[u8]),
    ) {
        if let Ok(external) = A::decode_external(&self.chain_id, external.bytes.clone()) {
            Outbox::visit_emissions(&self.executor, &external, outcome, emit);
        }
    }
}

#[cfg(test)]
mod tests {
    use rubicon_types::encode;

    use super::*;

    #[test]
    fn conversion_keeps_every_field_of_an_old_account() {
        let (target, digest, key) = (Address([1; 32]), Hash([2; 32]), Address([3; 32]));
        let fields = (
            (target, 500u16),
            digest,
            (7u128, 4u128),
            (5u64, 6u64),
            (1u8, 1u8, key),
        );
        let bytes = encode(&(0b1110_0111u8, 9u64, u64::MAX, fields));
        let account =
            PaymentsApplication::convert_account(payments::Account::decode(&bytes).unwrap());
        assert_eq!((account.balance, account.next_sequence), (9, u64::MAX));
        assert!(account.is_closed());
        assert_eq!(
            account.forwarding(),
            Some(ForwardingRule {
                target,
                share_basis_points: 500
            })
        );
        assert_eq!(account.digest(), digest);
        assert_eq!(
            account.issuance(),
            Issuance {
                minted: 7,
                burned: 4
            }
        );
        let counter: KeyCounter = account.as_parts().1.get().unwrap();
        assert_eq!((counter.next_sequence, counter.payment_sequence), (5, 6));
        assert_eq!(account.key_set(), Some(KeySet::new(1, vec![key])));
        assert!(Account::from_bytes(&bytes).is_err());

        let bytes = encode(&(0u8, 9u64, 8u64));
        let account =
            PaymentsApplication::convert_account(payments::Account::decode(&bytes).unwrap());
        assert_eq!(account.to_bytes(), bytes);
    }
}

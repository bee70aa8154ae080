//! What an upgrade needs from an application.

use bytes::Bytes;
use rubicon_engine::{AccountOf, AccountState, Application, Executor, Outbox};
use rubicon_ledger::{Account, PaymentsApplication};
use rubicon_legacy::{Application as _, External, payments};
use rubicon_types::{Address, ByteReader, DecodeError, Genesis, Hash};

/// The limit of the old versions on a batch's concatenated externals.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// An application with chains of protocol versions 1 to 4.
pub trait Upgradable: Application {
    /// Its formats in those versions; usually [`UnchangedFormats`].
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
        let mut bytes = Vec::new();
        payments::Payments.write_account(&account, &mut bytes);
        Account::from_bytes(&bytes).expect("both encodings of an account are equal")
    }
}

/// Reads the old data of an application that has never changed the encoding of its accounts,
/// externals, batches or payloads.
pub struct UnchangedFormats<A: Application> {
    executor: A::Executor,
    chain_id: Hash,
}

impl<A: Application> UnchangedFormats<A> {
    /// The reader of the chain of `application` with `genesis`.
    pub fn new(application: &A, genesis: &Genesis) -> Self {
        Self {
            executor: application.create_executor(&genesis.config),
            chain_id: genesis.compute_chain_id(),
        }
    }
}

impl<A: Application> rubicon_legacy::Application for UnchangedFormats<A> {
    type Account = AccountOf<A>;

    fn read_account(&self, reader: &mut ByteReader<'_>) -> Result<Self::Account, DecodeError> {
        AccountState::read_from(reader)
    }

    fn write_account(&self, account: &Self::Account, output: &mut Vec<u8>) {
        account.write_to(output);
    }

    fn apply_change(
        &self,
        account: &mut Self::Account,
        reader: &mut ByteReader<'_>,
    ) -> Result<(), DecodeError> {
        AccountState::read_change(account, reader).map(|changed| *account = changed)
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

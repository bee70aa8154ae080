//! Converts a chain of release 0.6.0 or earlier. A new application needs none of this.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_engine::Extensions;
use rubicon_recovery::{OldAccount, UnchangedMessages, Upgradable};
use rubicon_types::{ByteReader, DecodeError, Genesis, encode};

use crate::{Account, Escrow, EscrowApplication};

/// The account of those releases, which had no extensions.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct AccountWithMap {
    balance: u64,
    next_sequence: u64,
    escrows: BTreeMap<u64, Escrow>,
}

impl OldAccount for AccountWithMap {
    fn write_to(&self, output: &mut Vec<u8>) {
        output.extend(encode(self));
    }

    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        reader.read_borsh()
    }
}

impl Upgradable for EscrowApplication {
    type Legacy = UnchangedMessages<Self, AccountWithMap>;

    fn create_legacy(&self, genesis: &Genesis) -> Self::Legacy {
        UnchangedMessages::new(self, genesis)
    }

    fn convert_account(old: AccountWithMap) -> Account {
        let mut extensions = Extensions::default();
        for (id, escrow) in old.escrows {
            extensions.set_by_id(id, Some(escrow));
        }
        Account {
            balance: old.balance,
            next_sequence: old.next_sequence,
            extensions,
        }
    }
}

#[cfg(test)]
mod tests {
    use rubicon_types::Address;

    use super::*;

    #[test]
    fn conversion_keeps_the_escrows() {
        let escrow = Escrow {
            payee: Address([1; 32]),
            amount: 250,
            deadline_ms: 7,
        };
        let bytes = encode(&(749u64, 4u64, 1u32, 3u64, escrow));
        let old = AccountWithMap::read_from(&mut ByteReader::new(&bytes)).unwrap();
        let account = EscrowApplication::convert_account(old);
        assert_eq!((account.balance, account.next_sequence), (749, 4));
        assert_eq!(Vec::from_iter(account.extensions.list()), [(3, escrow)]);
    }
}

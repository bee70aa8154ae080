//! [`Action::Refund`]: `payment_id:32 recipient:32 amount:u64 (0x00 | 0x01 grant_id:32)`.

use rubicon_types::{ByteReader, DecodeError, Hash};

use super::{Action, ActionRules, RECIPIENT_BYTES, read_optional, transfers::read_recipients};
use crate::{Counter, Recipient};

pub(super) struct Refund<'a> {
    payment_id: Hash,
    credits: &'a [[u8; RECIPIENT_BYTES]],
    grant_id: Option<Hash>,
}

impl<'a> ActionRules<'a> for Refund<'a> {
    const NAME: &'static str = "refund";

    fn read_from(reader: &mut ByteReader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            payment_id: Hash(*reader.read_array()?),
            credits: read_recipients(reader, 1)?,
            grant_id: read_optional(reader, "has_grant")?.map(Hash),
        })
    }

    fn into_action(self) -> Action {
        Action::Refund {
            payment_id: self.payment_id,
            recipient: Recipient::from_bytes(&self.credits[0]),
            grant_id: self.grant_id,
        }
    }

    fn get_credits(&self) -> &'a [[u8; RECIPIENT_BYTES]] {
        self.credits
    }

    fn get_delegated_counter(&self) -> Option<Counter> {
        self.grant_id.map(Counter::Grant)
    }
}

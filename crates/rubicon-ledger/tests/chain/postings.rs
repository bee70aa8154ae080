//! The postings of each kind of message. The harness compares them with the balances after every block.

use rubicon_ledger::{
    Action, ActionKind,
    BalanceKind::{Fees, InFlight, Posted, Supply},
    ExecutedMessage, GrantTerms, HoldTerms, KeySet, Outcome, PaymentContent, Recipient,
    get_fee_pool,
};
use rubicon_types::{EpochConfig, Hash, ShardId};

use crate::harness::{create_transfers, get_address, seal};

#[test]
fn each_action_posts_its_amounts_only_if_executed() {
    let [sender, first, second] = [0, 1, 2].map(get_address);
    for (tag, kind) in (0..).zip(ActionKind::ALL) {
        assert_eq!(kind as u8, tag);
        let (id, recipient) = (
            Hash([7; 32]),
            Recipient {
                address: first,
                amount: 5,
            },
        );
        let debit = vec![(sender, Posted, -5), (first, InFlight, 5)];
        let (action, amounts) = match kind {
            ActionKind::Transfers => (
                create_transfers([(1, 5), (2, u64::MAX)]),
                vec![
                    (sender, Posted, -5),
                    (first, InFlight, 5),
                    (sender, Posted, -i128::from(u64::MAX)),
                    (second, InFlight, u64::MAX.into()),
                ],
            ),
            ActionKind::Close => (Action::Close, vec![]),
            ActionKind::SetForwarding => (
                Action::SetForwarding {
                    target: first,
                    share_basis_points: 1,
                },
                vec![],
            ),
            ActionKind::Mint => (
                Action::Mint(Recipient {
                    address: first,
                    amount: 5,
                }),
                vec![(sender, Supply, -5), (first, InFlight, 5)],
            ),
            ActionKind::Burn => (
                Action::Burn(5),
                vec![(sender, Posted, -5), (sender, Supply, 5)],
            ),
            ActionKind::SetKeys => (Action::SetKeys(KeySet::new(1, vec![first])), vec![]),
            ActionKind::Authorize => {
                let terms = HoldTerms {
                    payee: first,
                    amount: 5,
                    duration_s: 1,
                    capture_keys: None,
                };
                (Action::Authorize(terms), vec![])
            }
            ActionKind::Capture => (
                Action::Capture {
                    hold_id: id,
                    recipient,
                },
                debit,
            ),
            ActionKind::Void => (Action::Void { hold_id: id }, vec![]),
            ActionKind::Refund => (
                Action::Refund {
                    payment_id: id,
                    recipient,
                    grant_id: None,
                },
                debit,
            ),
            ActionKind::Grant => {
                let terms = GrantTerms {
                    key: first,
                    limit: 5,
                    period_s: 1,
                    expires_at_ms: Some(7),
                    payee: Some(second),
                };
                (Action::Grant(terms), vec![])
            }
            ActionKind::Revoke => (Action::Revoke { key: first }, vec![]),
            ActionKind::GrantedTransfers => {
                (create_transfers([(1, 5)]).into_granted(id).unwrap(), debit)
            }
            ActionKind::Freeze => (Action::Freeze, vec![]),
            ActionKind::Unfreeze => (Action::Unfreeze, vec![]),
            ActionKind::Seize => (Action::Seize(recipient), debit),
        };
        let payment = seal(&PaymentContent::new(
            &EpochConfig::new(1),
            sender,
            action.clone(),
        ));
        assert_eq!((payment.action_kind(), payment.action()), (kind, action));
        let fee_postings = vec![(sender, Posted, -2), (sender, Fees, 2)];
        for (outcome, fee, expected) in [
            (
                Outcome::Executed,
                2,
                [amounts, fee_postings.clone()].concat(),
            ),
            (Outcome::InsufficientFunds, 2, fee_postings),
            (Outcome::Expired, 0, vec![]),
        ] {
            let message = ExecutedMessage::Payment {
                payment: &payment,
                outcome,
                fee,
            };
            let postings = message.list_postings().into_iter();
            let postings = postings.map(|posting| (posting.account, posting.kind, posting.delta));
            assert_eq!(Vec::from_iter(postings), expected, "{kind:?}, {outcome:?}");
        }
    }
}

#[test]
fn transfer_keeps_what_it_does_not_send_on_except_in_a_fee_pool() {
    let (shard, target) = (ShardId(0), get_address(1));
    for (account, kind, emitted_amount, expected_change) in [
        (get_address(0), Posted, 3, 7),
        (get_fee_pool(shard), Fees, 14, 0),
    ] {
        let emitted = Some(Recipient {
            address: target,
            amount: emitted_amount,
        });
        let message = ExecutedMessage::Transfer {
            shard,
            account,
            amount: 10,
            emitted,
        };
        let postings = message.list_postings().into_iter();
        let emitted_amount = i128::from(emitted_amount);
        assert_eq!(
            Vec::from_iter(postings.map(|posting| (posting.account, posting.kind, posting.delta))),
            [
                (account, InFlight, -10),
                (account, kind, 10),
                (account, kind, -emitted_amount),
                (target, InFlight, emitted_amount),
            ]
        );
        assert_eq!(message.compute_balance_change(), expected_change);
    }
}

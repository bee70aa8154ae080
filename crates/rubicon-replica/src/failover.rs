//! Sends and collects the verifiers' votes to replace an owner.

use bytes::Bytes;
use rubicon_master::{Certificate, OwnerFault, Vote, VoteCollector};
use rubicon_network::Channel;
use rubicon_types::{NodeId, encode};

use crate::{process::Process, protocol::FailoverMessage};

/// The votes for the last requested subject.
#[derive(Default)]
pub(crate) struct FailoverVotes(Option<(OwnerFault, VoteCollector)>);

impl FailoverVotes {
    /// Asks the shard's verifiers. A repeated request keeps the votes so far.
    pub fn request_votes(&mut self, process: &Process, fault: OwnerFault) {
        if self.0.as_ref().is_none_or(|(subject, _)| *subject != fault) {
            let collector =
                VoteCollector::for_owner_fault(&process.get_epoch_keys().committees, &fault);
            self.0 = Some((fault, collector));
        }
        let request = Bytes::from(encode(&FailoverMessage { fault, vote: None }));
        for &verifier in process.peers.get_holders(fault.shard).verifiers.keys() {
            (process.network).send(verifier, Channel::Failover, request.clone());
        }
    }

    /// Returns the certificate if the vote of validator index `validator` completes one.
    pub fn add_vote(
        &mut self,
        validator: u16,
        fault: OwnerFault,
        vote: Vote,
    ) -> Option<Certificate> {
        let (_, collector) = self.0.as_mut().filter(|(subject, _)| *subject == fault)?;
        collector.add(validator, vote)
    }
}

/// Sends this verifier's vote for `fault` to `standby`.
pub(crate) fn send_vote(process: &Process, standby: NodeId, fault: OwnerFault) {
    let vote = Some(process.get_epoch_keys().signer.sign_owner_fault(&fault));
    let message = encode(&FailoverMessage { fault, vote });
    (process.network).send(standby, Channel::Failover, message.into());
}

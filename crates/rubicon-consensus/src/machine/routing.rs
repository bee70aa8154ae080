//! Which validators receive the votes and headers of a view.
//!
//! Each site has a *collector*, which assembles the certificates for that site. That saves the
//! wide-area hop back from the leader after each of the two rounds of votes
//! (`journal/decisions/consensus/site-collectors.md`).

use std::collections::BTreeSet;

use super::context::Context;

/// Bounds the copies of a vote. Further sites get their certificates from the leader.
const MAX_SITE_COLLECTORS: usize = 7;
/// The number of upcoming leaders that collect nullify votes, whatever their sites.
const NULLIFY_COLLECTOR_COUNT: usize = 3;

/// Keeps the first of `candidates` in each site other than that of the leader of `view`. It skips
/// invalid indexes, because a peer may have chosen them.
pub(super) fn select_site_collectors(
    context: &Context,
    view: u64,
    candidates: impl Iterator<Item = u16>,
) -> Vec<u16> {
    let members = &context.members;
    let get_site = |validator: u16| members.validator_sites.get(usize::from(validator));
    let mut sites = BTreeSet::from_iter(get_site(context.schedule.get_leader(view)));
    candidates
        .filter(|&validator| get_site(validator).is_some_and(|site| sites.insert(site)))
        .take((members.site_count - 1).min(MAX_SITE_COLLECTORS))
        .collect()
}

/// The first unsuspected upcoming leader in each site other than that of the leader of `view`.
pub(super) fn list_site_collectors(context: &Context, view: u64) -> Vec<u16> {
    let leaders = context.schedule.list_next_leaders(view);
    let candidates = leaders.filter(|&leader| !context.is_suspected(leader));
    select_site_collectors(context, view, candidates)
}

/// The recipients of a nullify vote for `view`.
pub(super) fn list_nullify_collectors(context: &Context, view: u64) -> Vec<u16> {
    // After a restart, every peer may still be suspected from before it began to vote.
    let mut collectors = Vec::from_iter(context.schedule.list_next_leaders(view));
    collectors.sort_by_key(|&leader| context.is_suspected(leader));
    collectors.truncate(NULLIFY_COLLECTOR_COUNT);
    append_site_collectors(context, view, collectors)
}

/// The recipients of what a master block includes: the leader, and whoever may lead next. After the
/// loss of the leader or of its whole site, the successor then already holds the tick.
pub(super) fn list_proposers(context: &Context) -> Vec<u16> {
    let (view, leader) = (context.get_view(), context.get_leader());
    let successor_count = match (context.members.site_count, context.members.local_validator) {
        // Within one site, resending to a new leader takes less time than checking each vote twice.
        (1, _) => usize::from(context.is_suspected(leader)),
        (_, Some(_)) => 1,
        // A follower sees no notarization, so its view can be one behind.
        (_, None) => 2,
    };
    let successors = (context.schedule.list_next_leaders(view))
        .filter(|&successor| successor != leader && !context.is_suspected(successor));
    let proposers = Vec::from_iter([leader].into_iter().chain(successors.take(successor_count)));
    append_site_collectors(context, view, proposers)
}

fn append_site_collectors(context: &Context, view: u64, mut validators: Vec<u16>) -> Vec<u16> {
    let mut collectors = list_site_collectors(context, view);
    collectors.retain(|collector| !validators.contains(collector));
    validators.append(&mut collectors);
    validators
}

/// The validators that have been sent the current value of a repeated message.
#[derive(Default)]
pub(super) struct Recipients(Vec<u16>);

impl Recipients {
    /// Returns those of `validators` that the previous call did not list.
    pub fn take_new(&mut self, validators: &[u16]) -> Vec<u16> {
        let is_new = |validator: &u16| !self.0.contains(validator);
        let added = validators.iter().copied().filter(is_new).collect();
        validators.clone_into(&mut self.0);
        added
    }
}

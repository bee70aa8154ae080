//! Divides the recipients of a multicast into groups, each of which gets one copy from the origin.

use std::collections::BTreeMap;

use rubicon_types::{NodeId, SiteId};

/// Bounds the copies that one message can make a relay send.
pub(crate) const MAX_GROUP_SIZE: usize = 48;
const MAX_DIRECT_RECIPIENTS: usize = 12;
/// The copies that an origin sends to one other site, unless that exceeds [`MAX_GROUP_SIZE`].
const MAX_SITE_CROSSINGS: usize = 3;

/// Returns sorted groups of about `sqrt(n)` of the sorted `recipients`, each within one site, or
/// `None` if the origin should send to each recipient directly.
pub(crate) fn form_groups(
    recipients: &[NodeId],
    origin: NodeId,
    get_site: impl Fn(NodeId) -> SiteId,
) -> Option<Vec<Vec<NodeId>>> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for recipient in recipients {
        sites
            .entry(get_site(*recipient))
            .or_default()
            .push(*recipient);
    }
    let get_max_copies = |site: SiteId| match site == get_site(origin) {
        true => usize::MAX,
        false => MAX_SITE_CROSSINGS,
    };
    if recipients.len() <= MAX_DIRECT_RECIPIENTS
        && (sites.iter()).all(|(site, members)| members.len() <= get_max_copies(*site))
    {
        return None;
    }
    let (preferred_size, mut groups) = (recipients.len().isqrt() + 1, Vec::new());
    for (site, members) in &sites {
        let group_count = ((members.len() + preferred_size / 2) / preferred_size)
            .min(get_max_copies(*site))
            .max(members.len().div_ceil(MAX_GROUP_SIZE));
        let get_start = |index: usize| index * members.len() / group_count;
        groups.extend(
            (0..group_count).map(|index| members[get_start(index)..get_start(index + 1)].to_vec()),
        );
    }
    Some(groups)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_are_even_and_cover_each_recipient_within_its_site() {
        let cases: [(u16, u16, Option<&[usize]>); 6] = [
            (12, 1, None),
            (12, 4, None),
            (13, 1, Some(&[4, 4, 5])),
            (8, 2, Some(&[4, 4])),
            (150, 5, Some(&[15; 10])),
            (100, 2, Some(&[10, 10, 10, 10, 10, 16, 17, 17])),
        ];
        for (recipient_count, site_count, expected_sizes) in cases {
            let recipients = Vec::from_iter((1..=recipient_count).map(NodeId));
            let get_site = |node: NodeId| SiteId(node.0 % site_count);
            let groups = form_groups(&recipients, NodeId(0), get_site);
            let sizes = (groups.as_ref()).map(|groups| Vec::from_iter(groups.iter().map(Vec::len)));
            assert_eq!(sizes.as_deref(), expected_sizes);
            let Some(groups) = groups else { continue };
            for group in &groups {
                assert!(
                    group
                        .iter()
                        .all(|member| get_site(*member) == get_site(group[0]))
                );
            }
            let mut members = groups.concat();
            members.sort_unstable();
            assert_eq!(members, recipients);
        }
    }
}

//! Sites: the failure domains in which processes run. They decide routing and placement, never validity.

use std::collections::BTreeMap;

use crate::{ConfigError, NodeEntry, NodeId};

/// The site of every process that has no label.
pub const DEFAULT_SITE: &str = "default";

const MAX_SITE_NAME_BYTES: usize = 32;

/// Checks the form of a site's name.
pub fn check_site_name(name: &str) -> Result<(), ConfigError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    match (1..=MAX_SITE_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
        true => Ok(()),
        false => Err(ConfigError(format!(
            "site is {name:?}; expected 1 to {MAX_SITE_NAME_BYTES} letters, digits, '-', '_' and '.'"
        ))),
    }
}

/// A site's index in one [`Topology`](super::Topology), in the order of the sites' first processes.
/// It can change with the membership, so store or send the site's name instead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SiteId(pub u16);

impl SiteId {
    /// The index into [`Topology::get_site_names`](super::Topology::get_site_names).
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// The sites of a topology's processes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct SiteIndex {
    pub(super) names: Vec<String>,
    /// The sites of the file's processes, indexed by [`NodeId`].
    listed: Vec<SiteId>,
    joined: BTreeMap<NodeId, SiteId>,
}

impl SiteIndex {
    /// Adds process `node`. Those of the file must be added in their order.
    pub(super) fn add_node(&mut self, node: NodeId, entry: &NodeEntry) {
        let name = entry.get_site_name();
        let index = (self.names.iter().position(|known| known == name)).unwrap_or_else(|| {
            self.names.push(name.into());
            self.names.len() - 1
        });
        let site = SiteId(index as u16);
        match node < NodeId::FIRST_JOINED {
            true => self.listed.push(site),
            false => drop(self.joined.insert(node, site)),
        }
    }

    pub(super) fn get_site(&self, node: NodeId) -> SiteId {
        let site = (self.listed.get(node.index())).or_else(|| self.joined.get(&node));
        site.copied().unwrap_or_default()
    }
}

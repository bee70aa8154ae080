//! The API servers of the collators, which change with the epoch.
//!
//! A collator is identified by its key. The URL of one that joined after the genesis comes from the
//! verified master state, and any other from the deployment's description.

use std::sync::{Arc, PoisonError, RwLock};

use rubicon_api::credential::BearerToken;
use rubicon_master::MasterState;
use rubicon_types::{Genesis, PublicKey};

use crate::{ClientError, age::is_recent, proto::ChainInfo, server::Server};

type KeyedServers = Vec<(PublicKey, Arc<Server>)>;

#[derive(Debug, Default)]
pub(crate) struct Collators {
    described: KeyedServers,
    joined: RwLock<KeyedServers>,
    token: Option<BearerToken>,
}

impl Collators {
    pub fn new(
        chain_info: &ChainInfo,
        genesis: &Genesis,
        token: Option<BearerToken>,
    ) -> Result<Self, ClientError> {
        let mut keys = (chain_info.collator_keys.iter())
            .map(|key| rubicon_api::parse_field("collator_keys", key).map(PublicKey))
            .collect::<Result<Vec<_>, _>>()
            .map_err(ClientError::from_response)?;
        if keys.is_empty() {
            keys.clone_from(&genesis.config.collators);
        }
        if chain_info.collator_urls.len() != keys.len() {
            return Err(ClientError::from_response(format!(
                "collator_urls has {} entries; the chain has {} collators",
                chain_info.collator_urls.len(),
                keys.len()
            )));
        }
        // A joined collator's URL can be any text that a quorum approved.
        let servers = (keys.into_iter().zip(&chain_info.collator_urls)).filter_map(|(key, url)| {
            let server = Server::with_token(url, token.clone())
                .inspect_err(|error| tracing::warn!(%error, "a collator is unreachable"));
            Some((key, Arc::new(server.ok()?)))
        });
        Ok(Self {
            described: servers.collect(),
            joined: RwLock::default(),
            token,
        })
    }

    /// Takes the joined collators from `state`. Those that remain keep their connections.
    pub fn adopt_state(&self, state: &MasterState) {
        let mut joined = self.joined.write().unwrap_or_else(PoisonError::into_inner);
        *joined = (state.handover.joined.iter())
            .filter_map(|(_, process)| {
                let url = process.api_url.as_ref()?;
                let known =
                    (joined.iter().chain(&self.described)).find(|(_, server)| server.url == *url);
                let server = known.map(|(_, server)| server.clone()).or_else(|| {
                    Server::with_token(url, self.token.clone())
                        .ok()
                        .map(Arc::new)
                });
                Some((process.member_key, server?))
            })
            .collect();
    }

    /// The server of collator `index`, where `keys` are the collators of some epoch.
    pub fn find_server(&self, keys: &[PublicKey], index: u16) -> Option<Arc<Server>> {
        let (key, joined) = (
            keys.get(usize::from(index))?,
            self.joined.read().unwrap_or_else(PoisonError::into_inner),
        );
        let mut servers = joined
            .iter()
            .chain(self.described.get(usize::from(index)))
            .chain(&self.described);
        Some(servers.find(|(known, _)| known == key)?.1.clone())
    }

    /// The servers of the collators in `state`. Unless that is recent they may all have left, so the
    /// described ones follow.
    pub fn list_servers(&self, state: Option<&MasterState>) -> Vec<Arc<Server>> {
        let keys = state.map_or(&[][..], |state| &state.config.collators);
        let mut servers = Vec::from_iter(
            (0..keys.len() as u16).filter_map(|index| self.find_server(keys, index)),
        );
        if servers.is_empty() || !state.is_some_and(|state| is_recent(state.time_ms)) {
            for (_, server) in &self.described {
                if !servers.iter().any(|listed| Arc::ptr_eq(listed, server)) {
                    servers.push(server.clone());
                }
            }
        }
        servers
    }
}

//! Finds the client of a request that a trusted proxy has forwarded.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
};

use axum::http::{HeaderMap, HeaderName};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

const FORWARDED_FOR_HEADER: HeaderName = HeaderName::from_static("x-forwarded-for");

/// The addresses and networks whose `X-Forwarded-For` header names a request's client.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct TrustedProxies(Arc<[IpNet]>);

impl TrustedProxies {
    /// Trusts a proxy on this host, which connects from 127.0.0.1 or ::1.
    pub fn from_localhost() -> Self {
        let addresses: [IpAddr; 2] = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
        Self(addresses.map(IpNet::from).into())
    }

    pub(crate) fn contains(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        self.0.iter().any(|network| network.contains(&address))
    }

    /// Returns the last address of `X-Forwarded-For` that is no trusted proxy, or else the first.
    /// Each proxy appends its peer, so the entries before that one are the client's own claims.
    pub(crate) fn find_client(&self, headers: &HeaderMap) -> Option<IpAddr> {
        let entries = (headers.get_all(FORWARDED_FOR_HEADER).iter().rev())
            .flat_map(|value| value.as_bytes().rsplit(|byte| *byte == b','));
        let mut client = None;
        for address in entries.map_while(parse_entry) {
            client = Some(address);
            if !self.contains(address) {
                break;
            }
        }
        client
    }
}

/// Some proxies append the client's port.
fn parse_entry(bytes: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(bytes).ok()?.trim();
    (text.parse().ok()).or_else(|| Some(text.parse::<SocketAddr>().ok()?.ip()))
}

impl TryFrom<Vec<String>> for TrustedProxies {
    type Error = String;

    fn try_from(entries: Vec<String>) -> Result<Self, String> {
        let parse_network = |entry: &String| {
            (entry.parse().or_else(|_| entry.parse::<IpAddr>().map(IpNet::from))).map_err(|_| {
                format!("trusted_proxies has {entry:?}; expected an IP address, or a network such as \"10.0.0.0/24\"")
            })
        };
        let networks: Result<_, _> = entries.iter().map(parse_network).collect();
        networks.map(Self)
    }
}

impl From<TrustedProxies> for Vec<String> {
    fn from(proxies: TrustedProxies) -> Self {
        proxies.0.iter().map(IpNet::to_string).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_is_the_last_address_that_is_no_proxy() {
        let proxies = TrustedProxies::try_from(vec!["10.0.0.0/24".into(), "::1".into()]).unwrap();
        for (values, expected) in [
            (&[][..], None),
            (&["192.0.2.1"], Some("192.0.2.1")),
            (&["192.0.2.9, 192.0.2.1, 10.0.0.7"], Some("192.0.2.1")),
            (&["192.0.2.9", "192.0.2.1:4711", "::1"], Some("192.0.2.1")),
            (
                &["é, [2001:db8::1]:80,::ffff:10.0.0.7"],
                Some("2001:db8::1"),
            ),
            (&["10.0.0.8, 10.0.0.7"], Some("10.0.0.8")),
            (&["192.0.2.9, unknown"], None),
        ] {
            let headers = (values.iter())
                .map(|value| (FORWARDED_FOR_HEADER, value.as_bytes().try_into().unwrap()));
            assert_eq!(
                proxies.find_client(&headers.collect()),
                expected.map(|text| text.parse().unwrap()),
                "{values:?}"
            );
        }
    }

    #[test]
    fn host_name_is_refused() {
        let error = TrustedProxies::try_from(vec!["proxy.internal".into()]).unwrap_err();
        assert!(error.starts_with("trusted_proxies has \"proxy.internal\""));
    }
}
